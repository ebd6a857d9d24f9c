# A holder that missed a `demote` keeps its new replica (open)

**Found by** an independent test of the clients. With one slow disk or paused node, `demote` exits with 0, and that node keeps its replicas after it has recovered.

**Cause.** It applies the ordinary policy, which keeps a new replica for two half-lives. Only the demotion of a pinned or watched video leaves a record for an absent holder.

**Not fixed.** No fix was tried. A record of each demotion would not fit the state file during an import. The replica costs only space on the fast tier, until the policy releases it.

**Test.** `simulation.TestHolderThatMissedForcedDemotionReleasesNewReplica`, an expected failure.
