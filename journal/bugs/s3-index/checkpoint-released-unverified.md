# A checkpoint released the only usable journal

**Found by** an independent test of the S3 index. With the newest segment lost, `rebuild` omitted it with exit code 0, and `checkpoint` made the whole journal unusable. A checkpoint also made a damaged row permanent, and kept the names that the last batch had deleted.

**Cause.** A checkpoint depended on the segment of the last batch, which it neither checked nor replaced. It never compared or read back anything.

**Fix.** A checkpoint starts with an empty batch, compares its rows with a replay of the journal that it will release, and reads back its pages, its record and its segments. A rebuild notices a lost last segment, because the marker that its parent names is deleted.

**Cost.** A checkpoint downloads the old journal and the new one. `--trust-database` overrides the comparison.

**Tests.** `TestCheckpointIsReadBackBeforeItReleasesTheJournal`, and the conformance cases `LostLastSegment`, `RowsDifferFromJournal` and `GarbageSurvivesRebuild`.
