# One late answer made a running controller unreachable

**Found by** `TestMonitoringMatchesRunningCluster` on an overloaded machine, after which the test was changed to poll until one collection was right.

**Cause.** The status asks a silent node twice, but gave a controller one call of 1.5 s, which may include a handshake.

**Fix.** It asks a silent controller twice too. The test again checks a single collection.

**Cost.** A status waits up to 3 s instead of 1.5 s for a paused controller, concurrently with its calls to the nodes.

**Tests.** `TestOneLateAnswerLeavesControllerReachable`, and the restored test.
