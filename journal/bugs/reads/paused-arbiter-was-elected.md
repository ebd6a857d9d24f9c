# A small cold read waited for a resolver that had just missed its vote

**Found by** CI: `TestColdReadDoesNotWaitForPausedHolder` failed in 1 to 3% of its runs, with up to 311 ms against a limit of 300.

**Cause.** A longer `demote` had moved the read into the period in which the paused holder, the arbiter, is the resolver. The first candidate waited 10 ms for its vote, elected it all the same,
and the gateway waited another 200 ms.

**Fix.** A candidate rebuilds a small video itself if the elected node is the arbiter and has not voted. The test then passed 800 of 800 runs.

**Cost.** If the arbiter was only late, a region can rebuild that small video twice.

**Test.** `TestColdReadAvoidsPausedArbiterInEveryPeriod`. The fix was not shown on real processes.
