# A full cluster refused S3 deletes

**Found by** an independent test that filled nine nodes through S3, and then deleted half of the objects. In 3 of 10 runs the deletes got `503` for minutes.
With other sizes of objects and disks it was 4 of 4. Only the collection of earlier garbage, or a demotion, ended it.

**Cause.** A delete is acknowledged, and its extents are released, only after its segment and a marker are in the cluster. Those were admitted like any replica.
They were also staged, because the node had just seen full targets, and staging needs a whole chunk of free space.

**Fix.** A replica of the journal may take half of a volume's reserve, if no volume admits it otherwise. The other half still covers a compaction and the tombstones.
An append has no ID, so `WriteReplicaRequest` has a new last field. Uploads of the journal keep their own record of full nodes.
The same four runs then had no failed delete.

**That fix was incomplete,** as an independent test of full disks found. It kept the space for demotion free too. That estimate counts replicas whose stripe exists, so if both tiers shared
a file system and the videos were watched in two regions, it exceeded the free space by more than half of the reserve. The journal now ignores a deficit that it [has not caused](journal-took-space-for-demotion.md).

**Cost.** On a full cluster, the reserve left for compaction is half as large. A node of release 0.5.0 still refuses the journal.

**Still open.** Objects of up to 4 KiB are stored in the journal, so they are still accepted, and can use up that half. Deletes then fail as before.
The writer cannot refuse them in time: a batch is fixed before its upload, every later batch waits for it, and the response to an upload does not say that it took the reserve.
Reserving the space for batches of deletes only would therefore let one pending `PutObject` block them. Such objects also free nothing before a checkpoint, which needs space for the whole index.
Deletes also fail if other files have taken that half on every volume. By the code, so can the fragments of a repair, if both tiers share a file system.

**Tests.** `TestS3JournalUsesHalfOfTheReserve`, `TestS3JournalIsAdmittedAfterFragmentsTookTheSpaceForDemotion`, `TestS3DeletesFreeAFullCluster`, and the expected failure `TestS3DeleteSucceedsAfterInlineObjectsFillTheCluster`.
