# Replay silently chose the wrong branch

**Found by** an independent test of the S3 index. After a second import, `rebuild --until` restored the first export's names, and `fsck` deleted the newer extents. A later rebuild applied what `--until` had discarded. An import into a cluster with an empty index blocked every later rebuild.

**Cause.** Replay took the highest epoch, which is a time, and refused any video of another index. Nothing recorded a decision to discard.

**Fix.** Each segment records which terms it supersedes, and its last change. A rebuild takes the branch that covers every change, or names the branches and fails. `--until` and `--keep-branch` are recorded by the first batch of the takeover. See [the design](../../s3-index-histories.md).

**Cost.** Journal version 3, which release 0.5.0 cannot read. Each segment has about 250 more bytes, and 25 for each earlier takeover.

**Tests.** `TestSelectBranches`, `TestSecondImportRestoresTheNewerNames`, `TestRebuildRefusesTwoBranchesWithChanges`, `TestImportAfterInitializationCanBeRebuilt`, and the conformance case `DiscardIsJournaled`.
