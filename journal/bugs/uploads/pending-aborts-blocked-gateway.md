# Pending aborts made a gateway refuse every upload

**Found by** an independent review of the upload fixes. No release has the bug.

**Symptom.** With a region down and another node's disks dead, a gateway answered `503` to every upload after about 4,200 successful ones.

**Cause.** The gateway kept drawing groups of that node, and then succeeded in others. Each failed transfer queued a tombstone that could not become durable, until the queue had its 2,048 entries.

**Fix.** A gateway avoids a node with failed disks for 30 s, as it does a full one. The same load then stored 25,600 of 25,600 videos.

The transfers that try the node again every 30 s still queue their tombstones, so a long double failure can still fill the queue.
A full queue therefore excludes only the groups that have an ID in it, and an upload is refused only if no other group is usable.

**Cost.** The queue can exceed 2,048 IDs by the transfers in progress to each further group that fails.

**Tests.** `TestUploadsAvoidNodesWithFailedDisks`, `TestFullAbortQueueAdmitsUploadsToOtherGroups`, and `TestFullAbortQueueRefusesUploadsToItsGroups` for the bound.
