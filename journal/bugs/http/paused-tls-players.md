# Paused players on HTTPS were outside every memory budget

**Found by** an independent stress test.

**Symptom.** 9,600 players that paused took a node to 2.8 GiB, against 272 MiB without TLS.

**Cause.** A connection encrypts up to 256 KiB at once. What a paused client has not accepted cannot be encrypted again, so it stayed on the heap for the whole pause.

**Fix.** A batch of more than one record takes its bytes from a budget of 128 MiB, until all of it is sent. Nobody waits for that budget: without room, a batch is one record of 16 KiB.

**Cost.** While about 500 fast clients are paused, the others need one system call per record.

**Test.** `httpserver.TestBacklogsOfPausedClientsShareABudget`.
