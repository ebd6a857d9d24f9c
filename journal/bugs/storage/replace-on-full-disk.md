# A node with full disks could not start with `--replace`

**Found by** an independent reading of the code.

**Symptom and cause.** `--replace`, and a start from copied directories, must withdraw the node's claim to have every tombstone. That was a write, so on full disks the start failed.

**Fix.** Without space, the store removes its `STATE` files, which withdraws every claim.

**Cost.** Such a node also loses its heat and its scrub position, and `confirm-copies` no longer applies to it.

**Tests.** `TestFullStoreCanBeMarkedReplacedOrCopied`, and the end of `TestValuesSurviveRestartsWithFullVolumes`.
