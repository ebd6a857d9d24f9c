# `demote` waited for a stalled disk, and failed after its releases

**Found by** an independent test of the clients. With a machine down and a stalled fast disk in its region, `demote` failed after up to 2 min, with no replica left elsewhere.

**Cause.** The capacity disk took the commit marker, so the releases began. The region's majority needed the stalled candidate, whose drop blocked its answer.

**Fix.** That candidate answers that its disk is stalled, once it has ended the pin, and the answer counts toward the majority.

**Cost.** A goroutine per release call. If the stall also blocks the save of an ended pin, `demote` still [fails after its releases](failed-demote-released-replicas.md).

**Test.** `simulation.TestForcedDemotionSucceedsWhileRequiredCandidateCannotDrop`.
