# SQLite's write-ahead log grew while listings overlapped

**Found by** an independent test of deployments: 149 MiB after 90 s, beside a database of 10 MiB.

**Cause.** SQLite restarts the log only at a moment without a reader, and its automatic checkpoints never wait for one.

**Fix.** A transaction that finds more than 32 MiB first runs a checkpoint that waits, and truncates the log. The same load then stayed at or below 30 MiB.

**Cost.** That transaction waits for the running reads. A long read of another program delays one transaction by 5 s for each further 32 MiB.

**Test.** `TestWALIsBoundedWhileReadsOverlap`.
