# Hot reads through HAProxy wait 500 ms for a hung node

**Found by** an independent review of the promises.

**Symptom.** For the 3 s until the health checks remove a hung node, its share of the reads takes 500 ms. With the load of [the client's hedge](../clients/client-hedge.md):

| Proxy | p99 without a fault | p99 with one of three nodes paused |
| --- | --- | --- |
| nginx, whose cache has the hot videos | 15, 1.0 and 1.0 ms | 3.0, 68 and 1.7 ms. No read waited for its 400 ms |
| HAProxy | 1.7, 7.7 and 1.7 ms | 503, 504 and 503 ms |
| HAProxy with a move after 30 ms, on busier cores | 5, 20 and 211 ms | 267, 36 and 36 ms |

**Cause.** HAProxy 2.6 cannot hedge. It can only close a request and repeat it, after one fixed delay per backend.

**Tried.** The delay of 30 ms meets the limit, but was not kept. By its rules it cancels and repeats every read that crosses regions, and in an overload
every hot read, each on a new TLS connection. A health check fast enough would remove working nodes at any short stall.

The [count of each node's responses](proxies-hung-nodes.md) could spare the reads of working nodes at a delay of 30 ms. That was not run: HAProxy decides once per attempt,
so a read whose node hangs just after answering another would wait for 10 minutes instead of 500 ms. The TLS handshake with a hung node also waits for `timeout connect`, which no such rule shortens.

**Test.** `TestHAProxyHotReadsStayFastWithAHungNode`, which is expected to fail.

**Later.** [Routes now avoid a silent node](../../proxies-at-scale.md) after 20 ms, so hot p99 is 8 ms with a node paused at 1,000 reads a second.
`TestProxiesAvoidAHungNodeWithinTheHotReadLimit` gives those later reads 50 ms each. The reads of the first 20 ms still take 500 ms, which `TestHAProxyHotReadsStayFastWithAHungNode` shows.

**Tried again:** a decision after 25 ms, which moves a read if its node has been silent for 20 ms. That test's reads then met the limit. But 50 slow reads of healthy nodes reached them 208 times,
and reads in a hung region used up their moves before its removal, and got no response. It was reverted.

**Tried a third time:** a backend for the videos that the proxy has served before, which gives the routed node 25 ms, and then passes the read to the usual rules through a second hop.
A slow first read is then not repeated, and no move is used up. The test's reads met the limit. But 20 stalls of 60 ms turned 40 reads into 60 requests on 24 connections, instead of 40 on one.
In an overload, each hot read would cost a repetition and a TLS handshake, so it was not kept.
