# A node's first purge fell into a simulated scenario

**Found by** CI: with `-skip-ready-wait`, `TestLaterGatewaysReadFromTheirParent` counted 6 requests to the source instead of 3. It failed in 2 of 6,150 repetitions.

**Cause.** The test setup was wrong. When all nodes start together, no deletion log reaches back to another node's start, so each node empties its cache once, at its first confirmation.
That usually happens within 0.6 s. A node that has spent its 8 extra confirmations before another region answers waits for the pull at 1 s, and purges at 1.18 s.
Scenarios start at 1 s, so the parent lost the chunk that it had just cached, and its children rightly returned to the source.

**Fix.** Every directed scenario starts after each node's first confirmation, which also covers the other tests of caches and retained rebuilds. That delays the start in about 1 of 500 runs with 27 nodes.
The seeds do not wait, so their faults and reads still meet this purge.

**Cost.** None.

**Tests.** `simulation.TestLaterGatewaysReadFromTheirParent`. In a build with `recoveryBurstCount = 0`, it fails in 44 of 300 runs without the wait, and in none with it.
