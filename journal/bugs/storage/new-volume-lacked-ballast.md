# A new volume had no ballast in its first second

**Found by** an independent test of histories. After nodes were added to a cluster with full disks, every delete got `503`, in about 1 run of 20.

**Cause.** Only maintenance allocated the ballast, and its first run comes 1 s after the start. A disk that filled earlier had no space for tombstones beyond the last page of its segment.

**What failed.** 64 runs on busy cores all passed, because their setup took over 1 s. On idle cores with the data in memory, 4 of 4 failed.

**Fix.** A volume without a `STATE` file allocates its ballast when it opens. The same test then passed 4 of 4.

**Cost.** Two preallocations at a volume's first start.

**Test.** `TestNewVolumeThatFillsAtOnceAcceptsDeletes`. `TestBallastIsNotAllocatedFromLastFreeSpace` now restarts its store first, so that maintenance still has a ballast to allocate.
