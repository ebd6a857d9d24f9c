# A confirmation failed at a change of the map

**Found by** an independent test of random histories. During three drains on 15 nodes, 9 of 9,082 requests to `/confirmation` got `503` with `status=stale_map`.

**Cause.** The gateway asked the candidates once. One that had a newer slot list ended the quorum read.

**Fix.** The gateway fetches that node's map, and asks again under it. The same runs then had no failure in 8,478 requests.

**Cost.** One more fetch and quorum read for such a request.

**Test.** `TestConfirmationFollowsNewerMap`.
