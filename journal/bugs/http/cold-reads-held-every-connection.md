# Waiting cold reads kept hot reads out

**Found by** a review of [an overload](../reads/overload-fails-hot-reads.md).

**Symptom.** On a full link, waiting cold reads held all of `http.max_connections`, and a hot read on a new connection got `503`.

**Cause.** A connection above the limit was refused before its request was read.

**Fix.** The node reads that request. If it has the video as a replica, or has cached every requested chunk, it serves it from a reserve of a quarter of the limit, and closes the connection.

Ending a waiting cold read instead would truncate an admitted view, and a lower limit for cold reads would refuse later slices. Neither was built.

**Cost.** Up to a quarter more connections, each for one request. A hot video that the node neither stores nor has cached still got `503` there, [until the node asked for its tier](../reads/shortage-refused-hot-views.md).
An independent review showed that checking only both ends of a range let cold views fill the reserve.

**Health checks use the reserve too.** Their `503` moved traffic off one full node, but once all were full, a load balancer sent no hot read either.
They now fail only when the reserve is full as well. The cost is that a proxy can send an upload to a node that refuses it. `TestHealthCheckPassesWhileColdReadsHoldEveryConnection` covers it.

**Tests.** `gateway.TestHotReadIsServedWhileColdReadsHoldEveryConnection` and `TestReserveForHotReadsIsBounded`.
