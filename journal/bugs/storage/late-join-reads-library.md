# After a crash, a hard disk stays out of service for one seek per video (open)

**Found** by an independent test of a large library.

**Symptom.** With 800,000 videos on a disk of 8 ms per operation, the volume was still opening 3 minutes after a crash.

**Cause.** The replay reads the index once per record, so the volume misses the start's 3 s. Repair then copies every commit marker to the fast disk. The join scans all indexes, and verifies each duplicate on the device.

**Not fixed.** Repair would have to wait for a volume that is opening, and the join to examine only the videos that have changed since the start. Both change how a node recovers from a lost volume.

**Test.** `TestReadsOfLateJoinDoNotGrowWithLibrary`, an expected failure.
