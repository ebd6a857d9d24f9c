# After a restart of a large cluster, the nodes open very many connections at once

**Found by** [the runs on 2,400 nodes](../../scale.md). A step of the load after a restart opened 65,000 connections a second.

**Cause.** A gateway fetches a missed video from a candidate, which can be any node of its region. The background dials take 80 s for 800 nodes, and until then each first call dialed for itself, without a limit.

**Tried.** One transport called 100 unconnected peers within a second, on three busy cores.

| Limit on the dials to the region | All calls ended after | Median call | Failed calls |
| --- | --- | --- | --- |
| None | 1.3 s | 11 ms | 0 |
| 16 handshakes at a time | 1.3 s | 8 ms | 0 |
| 10 dials a second | 4.7 s | 3 s | 44 |

The first limit passes the test, but does not lower the rate, which is what overloads the machines: 65,000 a second are only 27 per node. Handshakes with hung nodes would also occupy it for 15 s each.
The second lowers the rate, but a call that waits 3 s for its dial marks a healthy peer down. Neither was kept.

**Fix.** A node has at most 32 dials in progress to the nodes of its region outside its cell. The others wait in order, and the failure detector starts with the dial, so a wait marks no peer down.
Dials within the cell, to controllers and to other regions never wait. So an unreachable region takes no slot, which was the objection to one limit for all.

**Cost and limits.** The rate falls only once handshakes are slow: by calculation, to 11 dials a second per node when they take 3 s. No large cluster has restarted with this limit, so the manual still advises a gradual return of the traffic.
At first, 32 stalled peers delayed the first calls to healthy ones for up to 15 s. [A dial now returns its slot](../../independent-check-of-throttle-and-dials.md) once it is much slower than the recent ones.

**Left to try.** Avoid the dial: relay a miss through a connected node of the video's cell until the candidate is connected. That adds a hop to the read path.

**Tests.** `TestFirstCallsAfterARestartOpenFewConnectionsAtOnce` and `TestQueuedDialBlamesNoPeerAndDelaysNoneInTheCell`.
