# Open: two failed machines stop the demotion of their shared groups

**Found by** the analysis of [the cluster's limits](../../../docs/scaling.md#limits). The videos keep their replicas until a machine returns, or `repair.delay` ends.

**Cause.** A stripe has one machine of slack. At width 9 a rebuild needs 15 fragments. With two holders missing, the loss of a region that has neither of them, plus two machines, leaves 14.

**No fix was built.** A release on those holders would break the durability promise, so the fragments need other holders, which means that the slots move.
That is what `repair.delay` postpones, because it rebuilds all data of a machine that usually returns. `cluster remove`, or a shorter delay, moves them sooner.

**Test.** `TestDemotionContinuesWithTwoHoldersDown` is the expected failure.
