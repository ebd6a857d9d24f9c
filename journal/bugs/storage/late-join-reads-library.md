# After a crash, a hard disk stayed out of service for one seek per video

**Found** by an independent test of a large library.

**Symptom.** With 800,000 videos on a disk of 8 ms per operation, the volume was still opening 3 minutes after a crash.

**Cause.** The replay read the index once per record, so the volume missed the start's 3 s. Repair then copied every commit marker to the fast disk. The join read one block of the index at a time, and verified both copies of each duplicate on the device.

**Fix.** The replay collects its records, and looks their videos up in the order of their IDs. The opening and the join read the index in windows of 1 MiB.
The join verifies the copies on the serving volumes in runs, and does not read a returning copy that it drops anyway.
A checkpoint writes its table in such windows too.

**Result.** The same disk serves 3 s after the crash. If it first hangs for 45 s, in which repair copies all 800,000 commit markers, it joins 58 s after it answers again, most of that for the commits that drop the duplicates.
[Those commits were removed later](late-join-committed-each-step.md).

**Rejected.** A join that examines only the videos changed since the start would need a log of those, and a second path for a volume that was away for longer. The scan keeps one rule: a volume serves only after a comparison with every other index.

**Cost.** Up to 24 MiB per volume while it opens or another joins. A lookup during a join reads 1 MiB. The join still reads each index once, which takes about one seek per 12,000 videos.

**Tests.** `TestStartAfterCrashReadsIndexInWindows` counts 26 operations, and 928 without the fix. `TestReadsOfLateJoinDoNotGrowWithLibrary` and `TestCheckpointWritesItsTableInWindows`.
