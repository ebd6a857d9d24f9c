# An ambiguous log counts as lost records

**Problem.** Release 0.4.0 took a log for intact in two cases that it could not decide. The node then counted in read quorums without a tombstone that it had acknowledged.

1. An index rebuild found invalid bytes in the last commit of a segment. They are a torn commit, or [a corrupt tombstone](bugs/deletion/corrupt-last-tombstone-passed-for-torn-tail.md).
2. The log was shorter than `STATE` said, and `checkpoint.tmp` was missing. That is a restore, or [a rollback to 0.3.0](bugs/storage/intact-log-counted-as-truncated.md).

## Invalid bytes

| Option | Result |
| --- | --- |
| Every gap in a rebuild is a loss | Not built. A torn commit stays in its segment until compaction, so after one power loss every later removal of `index/` would make the node catch up before it counts |
| Record the offset of the first gap | Not built. A torn commit can contain a valid tombstone, which a repeated delete then acknowledges, after that offset |
| **Record the number of skipped bytes per segment** | Chosen. More bytes than recorded, before the last checkpoint, are a loss |

The replay after a crash can decide, because `STATE` has the end of the last acknowledged tombstone. Its count goes into the index, and from there into each `CHECKPOINT`.
A checkpoint of 0.4.0 has no counts, so its gaps are ambiguous, and cost one catch-up at the first rebuild. `STATE` repeats the end of the last checkpoint, so the loss of both the index and that `CHECKPOINT` counts too.
The first version used that end only to classify gaps, and missed a shortened earlier segment.

## Short logs

The recorded ends now always count, which removes the log epoch, its file and the birth time of `IDENTITY`. The epoch had a second use: the intermediate checkpoint of a long rebuild moved
the end in `CHECKPOINT` backwards, and therefore ended the epoch. A rebuild that was resumed then checked no end at all. That checkpoint now keeps the file's content, and adds only how far the index has come.
An existing epoch is copied into new documents, so that 0.4.0 checks the ends at its first start after a rollback.

**Cost.** A volume that 0.4.0 and then 0.3.0 have used, and that skips 0.4.0 on its way back, may catch up once without need.

**Limit.** A disk that is too full to rewrite `STATE` records no end. See `TestOlderLogOnFullDiskClearsValues`.

**Tests.** `TestCorruptCheckpointedTombstoneClearsValuesInRebuild`, `TestOlderLogWithoutTemporaryFilesClearsValues` and `TestResumedRebuildDetectsShortLog`.
`TestIntactLogIsNeverTruncated` still tears commits and removes indexes, and no longer emulates 0.3.0.
