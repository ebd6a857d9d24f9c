# Small S3 objects took all of the space for demotion

**Found** by an independent test of the fix for [a full cluster that refused S3 deletes](full-cluster-refused-deletes.md), which caused it. No release has it.

**Symptom.** Nine full nodes with one 64 MiB file system each accepted 8,519 objects of 4,000 bytes, which left 2 of 24 MiB free. Three runs of `demote` then demoted at most 2 of 69 extents.

**Cause.** A replica of the journal was admitted while half of the reserve stayed free, whatever demotion needed, and objects of up to 4 KiB are stored in the journal.

**Fix.** Each volume counts the journal bytes that it admits while it has no space for a replica, and admits half of its reserve that way. A deficit that fragments have caused does not count, so deletes still work then.

**Cost.** The count is in memory, so each restart of a full node admits another half. It returns to 0 only once the volume has space for a replica, not when a checkpoint frees journal segments.
Small objects use up the journal's share sooner, after which deletes fail until demotion or the operator frees space.

**Test.** `TestS3JournalLeavesTheSpaceForDemotion`.
