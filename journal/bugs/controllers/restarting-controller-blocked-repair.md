# A controller in a restart loop blocked mark-downs and removals

**Found by** an independent test of the operator's tools. While a follower restarted every few seconds, as under the shipped unit with its port in use,
a dead node was never marked down, and `cluster remove` was refused.

**Cause.** Each restart began 5 s in which no silence counts, because nodes may be failing over. Those periods added up without a bound.

**Fix.** They no longer cover a node that has been absent for 15 s, since a running one has reached another controller by then. The bound is per node:
a bound on the restarts would have left no grace for the nodes that do fail over.

**Cost.** A controller's restart no longer adds 5 s to the delay of a node that is long dead.

**Tests.** `TestRestartLoopOfControllerDelaysMarkDownOnce` and `TestRoundSettlesDuringRestartLoopOfController`.
