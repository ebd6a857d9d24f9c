# One stall in a disk's first reads refused later views

**Found by** an independent test of reads. It was a regression of [the backlog of unmeasured disks](rotating-resolver-missed-disk-backlog.md), and is in no release.

**How it showed.** Fifteen restarted nodes with disks of 8 ms stalled for 3 s during two views. Three seconds after the stall, up to 13 of 80 cold views got a 503 from almost idle disks.

**Cause.** Until 16 reads had ended, `predictServiceTime` returned their plain mean, which included the stall. One waiting read was then reported as hundreds of milliseconds.
A resolver keeps such a report for up to 2.4 s, and while it refuses views it sends no read that would correct it.

**Fix.** That mean excludes the largest sample, and is at least the moving average. A sole sample counts only until the device becomes idle.

**Test.** `diskqueue.TestOneStallAmongTheFirstReadsDoesNotInflateLaterBacklogs` stalls each of the 16 reads in turn. Without the fix it reported 24 s for eight waiting reads of 10 ms.
On real processes, five restarts refused 26 of 400 views without the fix and none with it, as before the regression. The three builds ran at the same time on the same cores.

**Cost.** None measured. `simulation.TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce` had a p90 of 1,104 to 1,272 ms with 13 seeds, against 1,020 to 1,320 ms before.
A stall in a disk's very first read still overstates its backlog, for the requests that wait when it ends, until the second read ends.

## Two stalls

That mean still included a second stall. With two stalls of 3 s, five restarts of real processes refused 10 of 400 later views. The estimate is now the lower median of the first reads, and the same run, at the same time, refused none.
Stalls count only while they are more than half of those reads. `diskqueue.TestTwoStallsAmongTheFirstReadsDoNotInflateLaterBacklogs` reported 8 s for eight waiting reads of 10 ms without this.
The simulated overload had a p90 of 1,085 to 1,267 ms with six seeds.
