# A hung leader committed a failed change after a later one

**Found by** an independent test of the operator's tools. The leader was paused before it read a request, so the command failed, and `cluster show` had no change.
When it resumed, it committed the request through its successor, over a later, acknowledged change, in 18 of 18 rounds.
A `remove` that was committed so late had an outdated check of the records, and made up to 41 of 600 videos unreadable after faults within the budget.

**Cause.** `--yes` names no epoch, because the map changes faster than a plan can be applied while moves end. Nothing else bound the request to its time.

**Fix.** A request names the generation and the Raft term under which its node chose the controller. The controller compares them after it has read the map, and its commit fails if the map has changed since that read.
The node repeats a request that is refused for this reason.

**The first fix was incomplete.** A second independent test cut the link to the leader, which kept its term. The kernel delivered the request when the link returned.
A request now also has a deadline on the controller's own clock, 20 s after the report by which the node chose it. The node reports an unknown outcome only after that deadline.

**Cost.** A change whose controller fails takes 20 s to fail. A controller that hangs between that comparison and its proposal can still commit later, but only while the map is unchanged, so it overrides nothing.
That window is the encoding of one map, and no test has hit it.

**Tests.** The scenarios "late change is refused" and "expired change is refused" of `TestClusterScenarios`.
