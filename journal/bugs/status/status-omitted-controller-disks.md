# The status omitted the controllers' disks

An independent test of the operator's tools filled one controller's disk and stalled another's. `status` said `HEALTHY`, and only the log showed the full disk.

**Cause.** Controllers reported no free space, and no finding read the problem of a stalled one.

**Fix.** Each controller measures its data directory every 5 s, and the finding `controller_disks` names a nearly full or stalled disk.
Space counts up to 10 GiB, so that a large shared disk with ample free space is no finding. The cost is one `statfs` per 5 s.

**Tests.** `TestStatusNamesControllerDisks` and `TestControllerReportsDiskSpace`.
