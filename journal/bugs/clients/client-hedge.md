# The Go client waited 200 ms for a hung node

**Found by** an independent review of the promises: hot p99 under 50 ms needs an early hedge, which only `bench` had.

**Cause.** One delay served hot and cold reads, and a shorter one would have duplicated every cold read.

**Fix.** After 10 ms in which its endpoint has answered no request, a read sends it a health check, and hedges if 10 ms more pass in silence.
Both times grow by three of the client's shortest round trips, so a distant client does not hedge every read. An explicit `HedgeDelay` stays a fixed delay.

Three nodes, 200 hot reads a second, and the 10 s after one node is paused. Three alternating runs on four shared cores:

| | Before | After |
| --- | --- | --- |
| p99 without a fault | 13, 0.9 and 1.0 ms | 1.6, 1.2 and 1.0 ms |
| p99 with the pause | 201, 201 and 201 ms | 2.7, 1.4 and 1.3 ms |
| Slowest read with the pause | 257 ms | 25 ms |

**Cost.** A cold read on an otherwise idle endpoint sends a health check about every 20 ms, for at most 200 ms. The median rose from 0.44 to 0.53 ms.

**Test.** `TestDefaultHedgeTellsAHungEndpointFromASlowRead`.
