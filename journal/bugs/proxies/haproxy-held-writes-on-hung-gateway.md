# HAProxy held a write on a hung S3 gateway for 10 minutes

**Found by** an independent test of the proxies. [An earlier fix](haproxy-held-uploads-on-hung-node.md) lost refusals, and was undone.

**Cause.** Only `timeout server` ended the write. `on-marked-down shutdown-sessions` would also have ended those of a gateway that drains or lacks its database, because that was marked down too.

**Fix.** The relay of the health checks now has three answers, and the backends have `http-check disable-on-404`.

| The gateway | Answer | HAProxy |
| --- | --- | --- |
| Passes | `200` | Sends it requests |
| Fails, refuses the connection, or is late | `404` | Sends it no new ones |
| Has answered nothing for 10 s | `504` | Marks it down after two of these, and ends its requests |

The write gets `502` after about 18 s. No rule waits for its response, so no refusal is lost.

**Cost.** A download on a gateway that hangs for that long fails, although it could have resumed. One check instead of two removes or readmits a gateway. The log calls a dead gateway `stopping`.
HAProxy accepts 100,000 clients, because a check that found no free connection would end every transfer: `TestS3HAProxyChecksItsGatewaysAtItsConnectionLimit`.

**Test.** `TestS3HAProxyEndsAWriteOnAHungGateway`. `TestS3HAProxyKeepsASlowWriteOnAStoppingGateway` fails without the `404`.
