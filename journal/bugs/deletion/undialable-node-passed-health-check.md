# A node that other regions could not dial refused every read, and passed its health checks

**Found by** an independent test with a firewall rule on 10 nodes. The other regions could not open connections to one node, which could dial them, and then restarted.
Within seconds it answered every read with `503`, while `/healthz/regions` answered `200`, so the proxies kept it in service.

**Cause.** A node whose pulls of deletions are refused [becomes late](refused-process-served-deleted.md), and its lookups are refused too. The health check counted any answer of another region, and refusing peers answer pings.

**Fix.** `/healthz/regions` also fails while the node is late and a pull has been refused since another region last answered one. One refused round does not fail it, because a node becomes late only after 2 s.
Later rounds that only time out keep it failing.

**Cost.** One read lock per health check. Reads and writes are unchanged.

**Tests.** `TestUndialableNodeFailsHealthCheckUntilAdmitted`, `TestRestartOfOtherRegionsIsNoRefusal`, `TestRefusalIsReportedOnlyWhileLateAndNotAdmitted`.

## Still open

The node serves none of its replicas, although an isolated node does. `TestUndialableNodeServesItsReplicas` is expected to fail.

**Tried.** Only `rpc.ErrSuperseded`, the refusal of a peer that has found a replacement, made the node behind. In the simulation the undialable node then served its replicas.
But a former process whose peers remember no replacement gets the same plain `rpc.ErrRefused`, and it served a deleted video again.
