# A full HAProxy ended every transfer on healthy S3 gateways

**Found by** an independent test of [the attempt to end writes on a hung gateway](haproxy-held-writes-on-hung-gateway.md), which caused it. No release has it.

**Symptom.** With a limit of 4,096 open files, idle clients filled HAProxy. About 20 s later it ended 8 of 8 downloads and uploads.

**Cause.** HAProxy derives its connection limit from its file limit. Below about 200,000 files, that is less than the frontend's `maxconn`, so no connection remained for the relay of the health checks.
The checks timed out, and `on-marked-down shutdown-sessions` acted on every gateway.

| Tried | Result |
| --- | --- |
| A global `maxconn` above the frontend's | HAProxy refuses to start with 20,000 files. A value that fits those would limit every installation to under 10,000 clients |
| The same with `no strict-limits` | It starts. Once the clients have used every descriptor, the checks fail with `Too many open files`, and every gateway is marked down |

**Fix.** The attempt is undone: `s3.cfg` has no `shutdown-sessions`, and `s3-gateways` checks its gateways directly. All 8 transfers of the original run now complete.

**Cost.** A write on a hung gateway waits for up to 10 minutes again.

**Test.** `TestS3HAProxyKeepsADownloadAndItsChecksAtItsFileLimit`.
