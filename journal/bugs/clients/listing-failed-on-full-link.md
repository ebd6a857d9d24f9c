# A listing failed while uploads filled the links

**Found by** an independent test of the clients. At 20 Mbit/s, a node needed 22 to 33 s for a page, and `list` and `export` failed in a healthy cluster.

**Cause.** The client ended each attempt after its stall timeout of 10 s, and the next one started the page again.

**Fix.** The time doubles with each attempt that stalls while its endpoint answers health checks. A large page still falls back to small ones instead.

**What failed.** Doubling it after every stall, as for a manifest, made a listing wait for half an hour if all endpoints hung. A test of the fix found that.

**Cost.** A health check every 2 s during a slow page. That listing took 93 to 151 s.

**Tests.** `TestListWaitsForAPageThatCrossesFullLinks`, `TestListGivesHungEndpointsNoMoreTime`.
