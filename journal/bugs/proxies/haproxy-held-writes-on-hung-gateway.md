# HAProxy holds a write on a hung S3 gateway for 10 minutes (open)

**Found by** an independent test of the proxies. [An earlier fix](haproxy-held-uploads-on-hung-node.md) lost refusals, and was undone.

**Cause.** Only `timeout server` ends the write. `on-marked-down shutdown-sessions` alone would also end those of a gateway that drains or lacks its database, because that is marked down too.

**Tried.** All health checks passed through the relay, which had three answers, and the backends had `http-check disable-on-404` and `on-marked-down shutdown-sessions`.

| The gateway | Answer | HAProxy |
| --- | --- | --- |
| Passes | `200` | Sends it requests |
| Fails, refuses the connection, or is late | `404` | Sends it no new ones |
| Has answered nothing for 10 s | `504` | Marks it down after two of these, and ends its requests |

The write got `502` after about 18 s, and no refusal was lost. It was undone, because [a full HAProxy then ended every transfer on healthy gateways](haproxy-ended-transfers-at-its-file-limit.md).
It also missed a write that began before a reload, because the former worker runs no checks.

**Test.** `TestS3HAProxyEndsAWriteOnAHungGateway` is the expected failure.
