# The index was never merged again after a merge had lacked space

**Found** while testing the fix for [refused deletes](full-disk-refused-deletes.md) on real processes.

**Symptom.** After a disk had been full, its index gained a table with each checkpoint until the next restart. Each attempt to merge them blocked reclamation for a minute.

**Cause.** An error pauses the scheduler of Pebble's compactions. Pebble then waits for that scheduler to start the refused compaction, but the end of the pause only cleared a flag.

**Fix.** The end of a pause starts the waiting compaction.

**Test.** `TestIndexIsMergedAgainAfterLackOfSpace`.
