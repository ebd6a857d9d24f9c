# A node that other regions could not dial refused every read, and passed its health checks

**Found by** an independent test with a firewall rule on 10 nodes. The other regions could not open connections to one node, which could dial them, and then restarted.
Within seconds it answered every read with `503`, while `/healthz/regions` answered `200`, so the proxies kept it in service.

**Cause.** A node whose pulls of deletions are refused [becomes late](refused-process-served-deleted.md), and its lookups are refused too. The health check counted any answer of another region, and refusing peers answer pings.

**Fix.** `/healthz/regions` also fails once pulls have been refused for 2 s, or while the node is late, until another region answers one. Later rounds that only time out keep it failing.

A refused node then pulls from its senders in its own region, and adopts the latest confirmation among them. It becomes behind only if that is over 1.5 s old. So it serves reads again, as in release 0.5.0.

**Why no deleted video is served.** The node does not judge whether it is a former process. It counts a sender only if it has just pulled that sender's log, and the log reaches back to the node's own last confirmation.
It then has every deletion that the sender had. It adopts the time of the sender's confirmation, not that of the pull, so only an answer from another region advances any of these times, and refused nodes cannot keep each other confirmed.
If the sender's confirmations end, the node is behind after 1.5 s and one round, and late 2 s afterwards.

**Cost.** One read lock per health check. A refused node makes up to eight more calls per round, inside its region. Other nodes' reads and writes are unchanged.

**Limit.** If the other regions can dial no node of a region, or its other nodes have all restarted since the node's last confirmation, nobody can supply the deletions, and reads get `503`.

**Still open.** If a gap has made the node's records stale, its reads get `503` until another region admits it. Both a tombstone round and a lookup need a read quorum, and so another region. No fix was tried for this case.
The first version of `TestUndialableNodeServesItsReplicas` cut the node off before its first tombstone round, and met that in 43 of 194 runs with `-skip-ready-wait`. It now waits for current records, so those seeds pass without a fix.
The expected failure `TestUndialableNodeServesItsReplicasAfterAGap` causes the gap itself, and so meets the case with every seed.

**Tried.** Only `rpc.ErrSuperseded`, the refusal of a peer that has found a replacement, made the node behind. But a former process whose peers remember no replacement gets the plain `rpc.ErrRefused`, and served a deleted video again.

**Tests.** `TestUndialableNodeServesItsReplicas`, `TestRefusedNodesDoNotConfirmEachOther`, `TestUndialableNodeIsNotConfirmedByRestartedSenders`, `TestUndialableNodeFailsHealthCheckUntilAdmitted`,
`TestRestartOfOtherRegionsIsNoRefusal`, `TestRefusalIsReportedAfterLateDelayUntilAdmission`, and on processes `TestNodeThatOtherRegionsCannotDialServesReadsAndFailsRegionsCheck`.
