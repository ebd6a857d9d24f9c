# A node that nobody calls served deleted videos

**Found by** an independent test of deployments.

**Symptom.** A node behind a firewall that blocks its RPC port, or a replaced machine that boots again at another address, passed both health checks,
and served over half of 60 deleted videos from its cache after 150 s.

**Cause.** Deletions were only pushed. A node looked for missed ones only after an announcement had reached it.

**Fix.** Each second a node pulls, from one sender in another region, what that has logged since the last confirmation. The receiver keeps the cursor.
A source confirms only if it has just been confirmed itself, and if its log is complete that far back. Otherwise the node asks all senders, and then its cell.
If the logs that answer are too short, it empties its cache. This replaced the table of senders, the former neighbors, and the ping that told a removed node of its removal.

| Option | Verdict |
| --- | --- |
| Ask the holders before a hit is served | Exact, but an isolated region must serve, and most hits of a rarely read video would become calls |
| Long polls to all 14 senders, without pushes | Seven calls a second per idle node, and older peers need the pushes |
| Pull by age alone | Each pull repeats 15 s of deletions |
| After a gap, a log counts as complete only from then on | Nodes that all have a gap would empty each other's caches for ever. A node takes its sources' earliest start instead |
| Count the senders that kept their logs against the fault budget, as before | One sender that was paused too passes that count. `TestPausedSenderConfirmsNothing` shows it |

**Cost.** One small call between regions per node and second. Each deletion crosses regions about twice as often, at 80 bytes each time.
A peer of 0.2.0 or 0.3.0 answers a pull from its own cursor, so the confirmation is only as strong as before until the upgrade ends.

**Tests.** `simulation.TestNodeThatNobodyCallsLearnsOfDeletion`, `TestNodeLearnsOfDeletionFromAnyOnePeer` and `TestPausedSenderConfirmsNothing`.
`TestCachedVideoExpiresAfterMissedDeletion` and `TestTombstonesHandedOffDuringSyncAreNotMissed` now block the pull too, because they need a node that misses the deletion.

## A large backlog on a slow link

[Lookups that fail closed](../../fail-closed-lookups.md) have since fixed this.

**Symptom.** After a cut with 8,000 deletes, a region behind links of 2 Mbit/s serves the latest of them for over 20 s, from its caches and its replicas.

**Cause.** Each of a node's six remote senders sends the backlog, of up to 2.6 MB, and the node serves until it has arrived.

**Tried and undone.** A node with a late confirmation sampled its senders' logs. While it lacked a sampled deletion, it served neither its cache nor its records, which gave `410` from 3 s on.
An independent review showed the cost. The region's whole read load crossed the slow link, so hot videos of 2 MiB got `503` for 21 to 33 s with no machine down.
With a region plus two machines lost, the last replicas were unreadable for as long as the transfer took. The samples also added to a [congestion](../reads/lasting-congestion.md). That is worse than a late deletion.

| Option, not built | Verdict |
| --- | --- |
| Stop serving whenever a confirmation is late | The same cost, also in a congestion without any delete |
| Announce the backlog's size | The same cost. A region that catches up also echoes its backlog, which would stop the regions that lack nothing |

**Partial fix.** The node [looks up each requested video](holders-served-deletions-of-gap.md) in the other regions. It still serves a deleted one if that call waits over 1 s behind the backlog.

**Tests.** `simulation.TestBacklogOnSlowLinkMeetsDeletionDeadline` is the expected failure, and checks that the backlog arrives.
`TestRegionWithBacklogServesCachesAndLastReplicas`, `TestRegionWithBacklogServesReplicasOnceIsolated` and `TestLateConfirmationWithoutDeletionKeepsCache` state what a fix must keep.
