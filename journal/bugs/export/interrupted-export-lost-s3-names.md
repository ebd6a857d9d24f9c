# An interrupted export destroyed the S3 names of the earlier one

An independent test of the S3 index interrupted the update of an export, after a checkpoint. The manifest stayed complete, but none of 100 objects could be restored.

**Cause.** The export recorded all tombstones first. Those included the whole earlier journal, whose replacement was not copied yet.
Updating one part of a divided export had the same effect on the others.

**Fix.** The tombstones of S3 videos wait until the run is complete, and part 0 has all S3 videos. [The design](../../s3-names-in-exports.md) has the cost.

**Tests.** `TestFailedUpdateKeepsS3VideosOfEarlierExport`, `TestManifestHasNewS3TimeBeforeEarlierVideosAreDropped` and `TestFirstPartHasAllS3Videos`.
