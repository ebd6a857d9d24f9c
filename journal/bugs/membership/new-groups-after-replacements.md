# One dead machine blocked new groups in a cluster of replaced nodes

**Found by** an independent test of the operator's tools.

**Symptom.** After every node had once started with `--replace`, a growth with one machine down left new groups unserved, and 8 to 11 of 60 uploads got `503`.

**Cause.** Only a node that had never lost anything counted in a new group without a quorum. A replaced one starts with an old map, and cannot tell a new group from one that it has forgotten.

**Fix.** It can once its cell, within the fault budget, has no newer map. The node persists that, and then counts in later groups.

**Cost.** Until then it asks its whole cell in each round.

**Test.** `TestFormerlyReplacedNodesServeNewGroupWithMachineDown`.
