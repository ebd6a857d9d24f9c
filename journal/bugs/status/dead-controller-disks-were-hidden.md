# `status` was `HEALTHY` with the disks of two controllers dead

**Found by** an independent test of the alerts. The loss showed only at the next change of the map, when both controllers exited and the quorum was gone.

**Cause.** An idle controller writes nothing, and `statfs` still succeeds on a failed ext4. No alert used the finding `controller_disks` either.

**Fix.** With each measurement of its space, a controller writes and syncs one byte of its lock file, and reports the error. A new file would have changed a directory that operators copy and wipe.
`CoralreelControllerDiskFault` fires for the finding.

**Cost.** One `fsync` every 5 s on each controller.

**Tests.** `TestDiskSampleReportsAFailedWrite`, and the case "controller with a failed disk" among the verdicts of `status`.
