# The simulation's test process grew without bound

**Found by** repeating the simulation: five rounds in one process took 85 GB, and the kernel killed it. One round took 36 GB.

**Cause.** The tests set `GOGC` to 400. A `sync.Pool` keeps its buffers for one more collection, so those of finished clusters counted as live, and each heap goal exceeded the last.
A profile had 1.6 GB after one collection, and 0.5 GB after two more. A node has one set of pools, and is not affected.

**Fix.** The tests also set a soft memory limit of 8 GiB. A round with 32 threads then peaked there.

**Cost.** More collections in that test process.
