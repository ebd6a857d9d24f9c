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

**Symptom.** After a cut with 8,000 deletes, a region behind links of 2 Mbit/s served the latest of them for over 20 s, from its caches and its replicas.

**Cause.** Each of a node's six remote senders sends the backlog, of up to 2.6 MB, and the node served until it had arrived.

**Fix.** A node whose confirmation is 2 s old asks those senders for eight sampled deletions. If it still lacks one 2 s later, its cache misses and it answers "not ready" as a holder, so reads go to other regions.
That ends when it is confirmed, a new sample arrives in time, or it is isolated again. The cache keeps its chunks. The same run on local processes now gives `410` from 3 s on, and serves the other videos throughout.

| Option | Verdict |
| --- | --- |
| Stop serving whenever a confirmation is late | Congestion without any delete would send a region's hot reads over the full link |
| Announce the backlog's size | A region that catches up echoes its backlog, which would stop the regions that lack nothing |

**Cost.** While it has a backlog, a node's hot reads cross regions, and can get `503`. After a cut, a transfer of over eight deletions starts 0.75 s later, so that the samples precede it.

**Tests.** `simulation.TestBacklogOnSlowLinkMeetsDeletionDeadline`, `TestBacklogSuspendsCachesAndReplicas`, `TestRegionWithBacklogServesReplicasOnceIsolated` and `TestLateConfirmationWithoutDeletionKeepsCache`.
`TestCachedVideoExpiresAfterMissedDeletion` now blocks the samples too.
