# HAProxy held deletes on a hung node

**Found by** an independent test of the proxies.

**Symptom.** Of 60 deletes that began after one of three nodes was paused, 4 got no response within 30 s. The node left the pool after 3.5 s instead of 3 s.

**Cause.** Deletes used the backend of uploads, which reuses idle connections, ignores a node's silence, and moves nothing.
The removal took two intervals of 300 ms, 1 s on a pooled connection, and 2 s in a new handshake.

**Fix.** A delete is idempotent, so it takes the route and the moves of a read, as it does in nginx. The second check follows after 100 ms and lasts 1.5 s, which makes 2.9 s.

**Cost.** A check that needs a new connection has 500 ms less.

**Fixed [later](haproxy-held-uploads-on-hung-node.md).** An upload, a verification or a request for a signed URL that reaches the node before its removal waited for up to 10 minutes.
Two remedies were considered and not tried. A new connection for each upload would cost a TLS handshake, and help no plain node. `on-marked-down shutdown-sessions` would also end the uploads of a draining node.

**Test.** `TestHAProxyMovesADeleteOffAHungNode`.
