# A disk that was slow only at writing had no finding

**Found** in the [fault tests](../../fault-tests.md), and then stated as a limit in the manual. Such a disk was named only once it stalled.

**Cause.** The [probe](../../disk-probes.md) only read. The medians of real fsyncs cannot be compared, because their sizes differ.

**Fix.** Each disk also overwrites and syncs one page of the file `PROBE` every 4 s, under the same rule of four probes in a row. Its floor is 100 ms, because a sync
waits for whatever else the drive has cached. The two probes run separately: one after the other, a disk that is slow at both would be named too late.

**Cost.** One fsync per disk every 4 s. A frozen file system now counts as stalled on an idle node too.

**Tests.** `TestProbesMeasureIdleDiskWithSlowSyncs`, and the case "disk slow only at writing" in `api/status/health_test.go`.
