# A reload of a proxy truncated paused reads

**Found by** an independent test of the proxies.

**Symptom.** After a reload and a pause of 9 minutes, 14 of 42 responses through nginx and 3 of 42 through HAProxy ended short, with an error. The manual advised a reload every hour.

**Cause.** The old process closes its idle connections, also those whose socket buffer has the end of a response. The kernel resets such a socket after some minutes.

**Fix.** HAProxy has `option idle-close-on-response`, and the manual's commands reload only if the routes have changed.

**Cost.** An old HAProxy process can stay for an hour.

**Open for nginx,** whose version 1.22 has no such option.

**Tests.** `TestHAProxyKeepsIdleConnectionsInAReload`, and the expected failure `TestNginxKeepsIdleConnectionsInAReload`.
