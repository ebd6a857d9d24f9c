# The proxies left new reads on hung nodes

**Found by** an independent test of the clients and proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a region paused, 24 of 80 reads through HAProxy got no answer, and 5 got `503` | A read moved once, and only within the region | The other region's servers are backups in the same backend. A read moves again off a silent node, as below |
| Neither proxy moved a read off a hung node of the other region | Only the own region had the rule | HAProxy's backups share it, and nginx checks those nodes too |
| HAProxy sent a third of all deletes to a node that reached no peer | Its check was only `/healthz` | It also checks `/healthz/regions`, and uses an isolated node only if no other is left |

**A read through HAProxy that met two hung nodes waited for up to 10 minutes.** It had to start in the 3 s before the health checks remove them.
A backend has one delay, and to move a read every 500 ms would cancel each slow cold read again and again.
A second pass through the frontend restarted such a read after 6 s, and all 80 succeeded. An independent review then showed that the pass needs a slot of `maxconn`:
once clients held all slots, 1,977 of 1,977 reads got `503` from a healthy cluster. The file cannot reserve a share of a limit that it does not know, so the pass is gone.

Now a stick table counts each node's responses. A read moves a second time only off a node that has answered no request during those 500 ms, and at most 8 times, which outlasts the health checks.
An overloaded node answers others, so it gets no more repetitions than before. With a region paused, 80 of 80 reads got `200`.
The cost falls on idle nodes, where a slow read starts again for up to 4 s: single cold seeks on 2 Mbit/s took 1.5 to 8.4 s instead of 1.5 to 4.2 s. Ten at once took 15 to 25 s, against 24 to 52 s, in one run each.
An independent review with disks delayed by 1.2 s saw views start after 7 to 8 s instead of 4 s. That stays open, because a wait of 10 minutes is worse: `TestHAProxyMovesASlowReadOnlyOnceAmongIdleNodes` is the expected failure.
A verification reads a whole video, so it never moves.

The same review found that the backend for an isolated region never moved a read, and ignored the routes. It now repeats the rules of the main backend.
With those rules in a shared `defaults` section, HAProxy 2.6 moved no read.

**nginx sent uploads to a node that reached no peer,** because it checked only `/healthz`. A second check now asks the chosen node for `/healthz/regions`, with its own timeout, and its `503` does not
exclude the node from reads. The upload then goes to the other region, or, if that fails its check too, to the isolated node for its prompt refusal.
With a region cut off, 10 of 10 uploads got `201`, where all had got `503`. The check costs an upload one more request, and once a second per node a round trip between regions.

**Cost.** nginx lists the other region twice.

**Tests.** `TestHAProxyMovesNewReadsOffAHungRegion` and `TestNginxSendsNoUploadToAnIsolatedNode` show the last two fixes, with `TestHAProxyKeepsASlowReadOnANodeThatAnswers`
and `TestNginxSendsAWholeUploadAfterEachResultOfItsChecks`. The others have
`TestHAProxyServesAReadAtItsConnectionLimit`, `TestHAProxyMovesAReadOffAHungNodeOfAnIsolatedRegion`, `TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion` and `TestHAProxyAvoidsAnIsolatedNode`.

**Later.** [The proxies for a region of 800 nodes](../../proxies-at-scale.md) supersede this entry and its expected failures.
