# nginx no longer repeated a refused read in another region

**Found by** an independent review of the tests: `TestNginxRepeatsNoReadThatLacksCores` had lost its check of this.

**Symptom.** In the seconds before an isolated region fails its health checks, its nodes refuse the videos that they lack. The nginx of 0.5.0 repeated those reads elsewhere. This one passed the `503` on.

**Cause.** [HAProxy took over the failover](../../nginx-in-front-of-haproxy.md). It can repeat a `503` only in the same backend, and whatever its cause.

**Fix.** HAProxy marks such a `503` with `X-Accel-Redirect`. nginx then sends the request again with the field `Other-Region`, which selects a backend of the other regions' nodes.
A refusal for a lack of cores, and a request with a body, are not repeated.

**Cost.** One more list of servers, without checks of its own. As in 0.5.0, a read that every region refuses costs two requests.

**Tests.** `TestNginxRepeatsARefusedReadInAnotherRegion` and `TestNginxMovesARepeatedReadOffAHungNode`.
