# An export removed tombstones

An independent test of backups found two ways in which a restore served deleted videos, after exports that exited with 0.
With a region isolated, 4 to 10 of 20 deleted videos returned. After an export of a half-restored cluster into the newer of two backups, 10 of 10 did.

**Cause.** The export removed the tombstone of any video that one node served or that the cluster listed. An isolated node may serve a deleted video,
and a cluster that was restored from an older export lists it.

**Fix.** No code removes a tombstone. A file that has one moves to `deleted/` without a request. A listed video that has one fails, with the advice to import this export.
Skipping it silently was rejected: exit code 0 would then describe a backup that lacks a video of the cluster.

**Cost.** An operator who restores a deleted video on purpose must export to a new directory.

**Tests.** `TestIsolatedNodeDoesNotUndoExportedDeletion` and `TestExportOfHalfRestoredClusterKeepsTombstones`. The latter replaces `TestExportOfALiveVideoRemovesItsTombstone`, which required the bug.
`TestExportOfLiveVideoWithTombstoneDoesNotSucceed` keeps its scenario and its purpose: a successful export restores every video that its cluster serves.
