# `status` called every machine safe to stop beside a full one

**Found by** an independent test of the stop sets. After such a stop, 10 of 10 demotions failed, and beside a full region 10 of 10 uploads. Nothing was lost.

**Cause.** `findWriteCriticalMachines` counted a node with any working disk as writable. So it also missed a node whose capacity disks were full, stalled or failed beside a working fast disk.

**Fix.** It also assesses the next upload on the candidates that admit a replica, and the next stripe on the holders that admit a fragment.
A machine is critical if such a write is durable with it, and not without it.

**Rejected.** Counting a full node as a dead one makes every machine of a partly full cluster critical for writes that fail anyway, and lets none restart.
It also takes a node that refuses only replicas for one that stops demotions.

**Cost.** A rolling restart waits in a cell with exactly one machine that takes no fragments, until that has space or its slots have moved.

**Test.** `TestNoMachineIsSafeToStopBesideAFullOne`.
