# A disk that turns slow reports no backlog for seconds (open)

**Found by** an independent test of reads, as a lead. It was shown only on the disk queue's simulated clock. Reads from the page cache are no samples, so the device itself must have been fast.

**How it showed.** A disk serves 16 reads in 100 µs each. It then takes 90 ms for each, and gets six times its capacity. After 3.2 s it has 16 s of work, and reports none, so no view is refused at once.

**Cause.** The disk is measured, so the rules for [its first reads](rotating-resolver-missed-disk-backlog.md#disks-that-have-served-no-read) have ended. A sample counts as at most four times the estimate, which so needs about 40 reads to follow.
Meanwhile the depth is that of flash, and a read loses its slot after 200 ms. So no read waits in the queue, and only those count.

| Tried | Reported after 1.1 s, of 5.4 s |
| --- | --- |
| The median of the latest 16 service times, without any limit | 0 |
| That, and the reads in the device that have lost their slots count too | 4.2 s |

**Why it is open.** The second change works in this model, but it changes the backlog of every measured disk, also after a stall of flash with hundreds of reads in it. A smaller change of this kind [refused views on idle disks](first-read-stall-refused-views.md).
It was not run in the simulation or on real devices, and was not kept.

**Test.** `diskqueue.TestDiskThatTurnsSlowReportsItsBacklog` is the expected failure.
