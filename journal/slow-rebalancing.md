# Open: rebalancing can take over 100 plans

**Found by** 56,000 further cases of `TestRandomChangeSequencesKeepInvariantsAndConverge`, of which one exceeded its limit of 100 plans. It does in 0.3.0 too, and was not run on real processes.

**Cause.** With two nodes per machine and mixed weights, slots pass from one node to another through a third, and each plan moves only one along each step. The case ends a few plans later.

**Tried.** Nothing.

**Test.** `TestRebalancingOfMixedWeightsEndsWithin100Plans` is the expected failure.
