# A reload of a proxy truncates paused reads

**Found by** an independent test of the proxies.

**Symptom.** After a reload and a pause of 9 minutes, 14 of 42 responses through nginx and 3 of 42 through HAProxy ended short, with an error. The manual advised a reload every hour.

**Cause.** The old process closes its idle connections, also those whose socket buffer has the end of a response. The kernel resets such a socket after some minutes.

The last response of any connection has the same cause: after `Connection: close`, or at nginx's limits of 1,000 requests and one hour.
`lingering_close always` fixes that for nginx, which then keeps a socket for up to an hour if its client does not close it. HAProxy 2.6 has no such option.

**Tried.** HAProxy's `option idle-close-on-response` truncated 0 of 42. It was undone: an independent review showed that the old process runs no health checks,
so 30 of 30 uploads on its connections went to an isolated region. nginx 1.22 has no such option. The manual's commands now reload only if the routes have changed.

**Tests.** `TestProxiesKeepIdleConnectionsInAReload` is an expected failure, and so is the HAProxy case of `TestProxiesKeepASocketAfterItsLastResponse`.

**Later.** [The proxies for a region of 800 nodes](../../proxies-at-scale.md) supersede this entry and its expected failures.
`TestPausedPlayersOutlastAReloadOfTheProxies` pauses players across a reload of both proxies, with the shipped kernel setting.
