# A holder that missed a `demote` kept its new replica

**Found by** an independent test of the clients. With one slow disk or paused node, `demote` exits with 0, and that node keeps its replicas after it has recovered.

**Cause.** It applies the ordinary policy, which keeps a new replica for two half-lives. Only the demotion of a pinned or watched video leaves a record for an absent holder.

**Fix.** A candidate also records a demotion if another candidate of its region is absent, or if its own release is late or stalled. The exchange of pins delivers the record.
A replica that was stored before its holder learned of the demotion is kept only by later reads, and neither by its age nor by the node's recent start.

If the region's other primary votes to keep its own replica, the ordinary policy applies again. The first version repeated that commit in every period.
It also made `TestSeeds` fail by chance, whose wait for convergence accepted a replica that was about to be released. That wait now requires the release.

**Cost.** A record takes 33 bytes of the state file for 16 half-lives. `demote` does not wait for its fsync, which follows within 5 s.

**Open.** A record of each demotion would not fit the state file during an import with a node down, so a node with 24,576 pin records adds none of these.
The absent holder then keeps its replica until the policy releases it, as it does if it restarts between receiving the record and the release.

**Tests.** `simulation.TestHolderThatMissedForcedDemotionReleasesNewReplica` and `simulation.TestDemotedReplicaThatItsRegionKeepsCausesNoFurtherCommits`.
`simulation.TestHolderThatMissedDemotionReleasesReplicaWithManyPinRecords` is the expected failure.
