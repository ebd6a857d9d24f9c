# The proxies left new reads on hung nodes

**Found by** an independent test of the clients and proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a region paused, 24 of 80 reads through HAProxy got no answer, and 5 got `503` | A read moved once, and only within the region | The other region's servers are backups in the same backend. The missing answers are still open |
| Neither proxy moved a read off a hung node of the other region | Only the own region had the rule | HAProxy's backups share it, and nginx checks those nodes too |
| HAProxy sent a third of all deletes to a node that reached no peer | Its check was only `/healthz` | It also checks `/healthz/regions`, and uses an isolated node only if no other is left |

**Open: a read through HAProxy that meets two hung nodes waits for up to 10 minutes.** It must start in the 3 s before the health checks remove them.
A backend has one delay, and to move a read every 500 ms would cancel each slow cold read again and again.
A second pass through the frontend restarted such a read after 6 s, and all 80 succeeded. An independent review then showed that the pass needs a slot of `maxconn`:
once clients held all slots, 1,977 of 1,977 reads got `503` from a healthy cluster. The file cannot reserve a share of a limit that it does not know, so the pass is gone.

The same review found that the backend for an isolated region never moved a read, and ignored the routes. It now repeats the rules of the main backend.
With those rules in a shared `defaults` section, HAProxy 2.6 moved no read.

**Open: nginx sends uploads to a node that reaches no peer.** They get `503`, and a repetition has a new chance, because uploads are not routed by video.
A check of `/healthz/regions` was not run: it can take 1.5 s, and after 400 ms nginx would exclude the node from reads too.

**Cost.** nginx lists the other region twice.

**Tests.** `TestHAProxyMovesNewReadsOffAHungRegion` and `TestNginxSendsNoUploadToAnIsolatedNode` are expected failures. The fixes have
`TestHAProxyServesAReadAtItsConnectionLimit`, `TestHAProxyMovesAReadOffAHungNodeOfAnIsolatedRegion`, `TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion` and `TestHAProxyAvoidsAnIsolatedNode`.
