# The proxies kept using a draining node

**Found by** an independent test of the clients and proxies.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Removing a drained node failed 12 to 19 of 800 hot reads | `/healthz` failed only after `SIGTERM` or the removal | It also fails in the state `draining` |
| nginx sent a third of the uploads to a stopping node | Only reads had a health check | Uploads have one too, and go to the other region if no node passes |
| nginx answered an upload on a full link with `504`, and it was published | A timeout of 90 s | 10 minutes, as for reads |

Only a failed check makes nginx choose another upstream, before it has read the body. The proxies' own `502`, `503` and `504` are now problem documents with `no-store`.

**Cost.** One health check per upload through nginx. A draining node takes no share of the proxies' requests.

**Tests.** `TestDrainedNodeFailsItsHealthCheck` and `TestProxiesSendNoUploadToADrainingNode`. The timeout has no test, since one would take over 90 s.
