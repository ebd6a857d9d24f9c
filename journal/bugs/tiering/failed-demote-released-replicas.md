# `demote` released the replicas, and then failed as unsafe

**Found by** an independent review of tiering. With a machine down and a slow disk in its region, 7 of 8 demotions failed and left at most one replica. No data was lost.

**Cause.** A forced demotion needs two candidates of each region, but checked that only after its releases. Every attempt skipped the slow candidate.

**Fix.** The commit and the release wait for the candidates that can complete this majority, and no release starts until the commit markers have it.

**Cost.** If a needed candidate hangs, each of the three attempts waits for the step's timeout of 1 min. With a region down, `demote` releases nothing.

**Open.** A candidate that fails between its marker and its release still makes `demote` fail after other releases. The stripe is verified then, and the error now says
that the release is incomplete, and no longer that the demotion is unsafe (`TestIncompleteReleaseIsReportedAndRepeatable`). Six holders cannot drop atomically, and a further
round before the release would only move that interval. Only a promotion could undo the drops, and it can fail too. [Versions](pin-versions.md) order requests, and do not make one atomic.
`TestDemotionThatFailsAtReleaseKeepsReplicas` is the expected failure.

**Tests.** `TestForcedDemotionWaitsForRequiredCandidate` and `TestForcedDemotionWithoutRegionalMajorityKeepsReplicas`.
The majority implies a durable marker, so the mutation guard of that check uses `TestPolicyKeepsReplicasUntilCommitMarkerIsDurable`.
