# `cluster add` counted one host as two machines

**Found by.** An independent test of membership.

**Symptom.** A node was added on a known host from a file without the other nodes, and without their `machine`. The loss of a region plus two hosts then lost 30% of the cold videos.

**Cause.** Only the nodes of one file were compared. The controllers made that check for `set-address`, but not for an addition.

**Fix.** The planner refuses it, unless the host already has several machines, as in a local cluster.

**Test.** `TestAddedNodeMustShareTheMachineOfItsHost`.
