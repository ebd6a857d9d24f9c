# Paused players kept evicted huge pages in memory

**Found by** an independent test of the clients.

**Symptom.** 1,600 paused players on plain HTTP held 3.5 GiB on a node with a cache of 64 MiB. Neither its resident size nor its send queues showed that.

**Cause.** `sendfile` leaves references to the cache's pages in the send buffer. One of them keeps a whole huge page of 2 MiB after the segment's eviction, and the cache allocates another.

**Fix.** A segment counts against a budget of 512 MiB while any send buffer references it. Without room, a send copies. Once a second, and when it closes,
a connection releases the sends that its client has acknowledged.

Counting only evicted segments was considered, but bounds nothing: a whole large cache can be referenced first and evicted afterwards. Pinning the segments would let paused players fill the cache.

**Cost.** At most 256 segments use `sendfile` within one second, which limits only a cache above 512 MiB. A local client's receive buffer can reference pages too, and is not counted.

**Tests.** `cache.TestEvictedSegmentsOfSocketsAreBounded` and `gateway.TestPagesInASendBufferCountUntilTheClientTakesThem`.
