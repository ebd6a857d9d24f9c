# Open: `status` calls every machine safe to stop beside a full one

**Found by** an independent test of the stop sets. After such a stop, 10 of 10 demotions failed. Nothing was lost.

**Cause.** `findWriteCriticalMachines` counts a node with a working disk as writable, even if it is full.

**Fix.** None has landed. Also requiring `!isFull()` makes the test report a critical machine, but could block the rolling restart of a nearly full cluster, which has not been tested.

**Tests.** `TestNoMachineIsSafeToStopBesideAFullOne` is the expected failure.
