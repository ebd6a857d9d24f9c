# A rebuild ended a pause of collection, and forgot pending collections

**Found by** an independent test of the S3 index. After a rebuild, the 30 extents that a pause had kept were deleted. The extents of objects that were deleted before the last checkpoint were never collected.

**Cause.** The pause was a column that no batch wrote, and a checkpoint copied only the rows.

**Fix.** A pause is a request, and each segment has it. A checkpoint ends with the videos that await collection. A rebuild also hands the journal before its checkpoint to collection.

**Cost.** A pause needs a cluster that accepts writes. An index that is restored from an export is paused as its source was.

**Tests.** The conformance cases `PauseSurvivesRebuild` and `GarbageSurvivesRebuild`.
