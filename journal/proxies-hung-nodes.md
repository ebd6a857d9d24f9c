# The proxies left new reads on hung nodes

**Found by** an independent test of the clients and proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a region paused, 24 of 80 reads through HAProxy got no answer, and 5 got `503` | A read moved once, and only within the region | The other region's servers are backups in the same backend. A read without an answer after 6 s starts again. All 80 succeed |
| Neither proxy moved a read off a hung node of the other region | Only the own region had the rule | HAProxy's backups share it, and nginx checks those nodes too |
| HAProxy sent a third of all deletes to a node that reached no peer | Its check was only `/healthz` | It also checks `/healthz/regions`, and uses an isolated node only if no other is left |

Moving a read every 500 ms would cancel each slow cold read again and again. The 6 s exceed both the removal of a hung node and a node's limit for the start of a view.
HAProxy has one such delay per backend, hence the second pass through its frontend.

**Cost.** A read takes a second, local connection of HAProxy, which counts against `maxconn`. A later range that waits over 6 s for its header is requested again.
A read that meets two hung nodes takes 6 s. nginx lists the other region twice.

nginx still sends uploads to a node that reaches no peer. They get `503`, and a repetition has a new chance, because uploads are not routed by video.

**Tests.** `TestProxiesMoveNewReadsOffAHungRegion`, `TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion` and `TestHAProxyAvoidsAnIsolatedNode`.
