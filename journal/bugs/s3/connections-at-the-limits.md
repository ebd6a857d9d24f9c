# Connections ended the gateway, got no answer, or delayed its exit

**Found by** an independent test of the gateway's deployment.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One `EMFILE` ended the process | fasthttp takes every accept error but a timeout as permanent | The listener repeats the accept | `TestFailedAcceptIsRepeated` |
| With TLS, a connection beyond `max_connections` was reset | fasthttp answers only without TLS | The gateway applies the limit itself. Up to 1,024 refusals at once complete their handshake and get `503 SlowDown` | `TestConnectionBeyondTheLimitGets503` |
| 16 idle connections delayed the exit by 32 s | After a refused upload, `Close` waited 2 s for the rest of a body that had been read, and fasthttp closes idle connections in sequence | An idle connection does not linger, and `Shutdown` returns at its timeout in any case | `TestShutdownClosesIdleConnectionsAtOnce` |
| Behind HAProxy, an object with 100 metadata entries got `502` | HAProxy's default is 101 header fields | It permits 1,200, in buffers of 32 KiB instead of 16 | `TestS3HAProxyPassesTheLargestMetadata` |
