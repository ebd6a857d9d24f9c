# A frozen or slow volume blocked its node's start

**Found** by an independent test of storage. With one frozen file system a node bound no port until the thaw. With one slow disk it took 46 to 51 s.

**Cause.** A start gave up only on a volume that rebuilt its index or had an overdue operation. The lock was not monitored, and a replay was awaited on purpose.

**Fix.** After 3 s the node starts with the volumes that are open, whatever delays the others.

**Cost.** A healthy volume whose replay takes over 3 s now joins late, after a comparison of the indexes.

**Tests.** `TestStartDoesNotWaitForFrozenOrSlowVolume`.
