# nginx truncated a range after a long pause

**Found by** an independent test of the proxies.

**Symptom.** After a pause of 9 minutes, 13 of 42 uncached ranges ended 1 to 3.7 MB short. The file of 0.3.0 truncated none.

**Cause.** Once the end of a response was in its socket buffer, an internal server closed the connection after the default 75 s. The kernel later reset the orphaned socket.

**Fix.** Every server of the file has a `keepalive_timeout` of 1 hour, and the internal ones allow more requests and time than their upstreams. It costs nothing, because the pools of idle connections are bounded.

**Test.** `TestNginxInternalServersOverrideTheKeepaliveLimits`.
