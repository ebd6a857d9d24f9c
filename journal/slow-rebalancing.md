# Open: rebalancing can take over 100 plans

**Found by** 56,000 further cases of `TestRandomChangeSequencesKeepInvariantsAndConverge`, of which one exceeded its limit of 100 plans. It does in 0.3.0 too, and was not run on real processes.

**Cause.** A node joins a machine that already holds a slot of every group, so it can gain slots only from its siblings. Both ends of a move must be on different machines, so each slot passes through a third node.
That node is at its target, and a move must lower the sum of squared deficits, so it gives up one slot and gets one back in each plan. The case needs about 105 slots, and ends balanced after 101 plans.

**Not changed.** Larger batches need a third node that leaves its target, which gives up the proof that rebalancing ends. Moves within a machine would change the rule that a group's holders are on distinct machines.
Every plan of the case keeps the invariants, so the bug costs only time.

**Test.** `TestRebalancingOfMixedWeightsEndsWithin100Plans` is the expected failure.
