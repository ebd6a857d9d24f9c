# A disk that had failed earlier gave uploads `504`

**Found by** an independent review of the [durable refusals](refusal-without-tombstone.md).

**Symptom.** With a region down and one machine's disks failed or stalled, every upload got `504` without `Retry-After` instead of `503`.

**Cause.** That machine answered the ping that precedes the ID. The gateway then wrote five replicas, and neither they nor their tombstones could become durable.

**Fix.** A node whose volumes have all failed or stalled reports that in its answer, so the upload is refused before it has an ID.

**Cost.** One more field in the ping, and one in its answer. A node of 0.3.0 or earlier ignores it, and can still cause `504`. So can a stall that its node has not detected yet.

**Tests.** `simulation.TestUploadThatNeedsUnwritableNodeIsRefusedBeforeID`, `TestUploadIsRefusedAfterTwoRegionsHaveStalled` and `TestUploadNeedsOnlyOneWritableVolumePerNode`.

The first version of the check took an older node's answer, which lacks the field, for a failed disk, and so refused uploads during an upgrade. `TestRollingUpgradeAndRollback` showed it. Such a node now counts as writable.
