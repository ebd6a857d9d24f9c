# A returning region fetched a video twice

**Found by** repeated runs of the simulation: `TestReturningRegionFetchesEachVideoOnce` failed in 26 of 640.

**Cause.** After a cut, nodes reconnect up to half a second apart. The second primary asked the first to fetch the video, the first still counted
every source as down and failed, and so the second fetched it itself. The first then reconnected, and fetched it too before that copy was complete.

**Fix.** The second primary repeats its request until the first has been failing for 2 s. That time is per node, not per video, so a primary
with a failed disk does not slow the repair of a backlog.

**Cost.** Up to 2 s, once, before a second primary bypasses a first one that keeps failing.

**Tests.** `simulation.TestSecondPrimaryWaitsUntilFirstReconnects` fixes the order, and failed 20 of 20 runs before. The unchanged original passed 500 of 500.
