# An export without a collection pause was complete, but lacked extents

A review of the manual found that only a sentence there demanded the pause. On real processes, objects that were deleted during a slow export came back as names without bytes, after exit code 0.

**Cause.** A video that was deleted during the run counted as deleted, although the exported journal still named it.

**Fix.** The export lists the tombstones again at its end, and fails if it has missed an S3 video. It records the time for `rebuild --until`. [The design](../../s3-names-in-exports.md) has the cost.

**Tests.** `TestExportFailsIfS3VideoIsDeletedBeforeItsCopy` and `TestExportSurvivesDeletionsThatNoNameDependsOn`.
