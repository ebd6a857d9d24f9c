# The rotation of the CA stopped every gateway, while `/_health` said 200

**Found by** an independent test that followed the runbook. The gateway worked on its pooled connections until the nodes restarted.

**Cause.** SIGHUP did not reread `ca_file`, and the health check asked only the index.

**Fix.** A reload with other certificates replaces the client's transport, so a wrong file shows at once. Each gateway checks one node a second, and fails `/_health` after two checks in which none passed.
A check inside `/_health` would have made the load balancer wait for a hung node. The supplied HAProxy still uses such gateways if it has no other.

**Test.** `TestS3GatewayReloadsItsCAAndReportsAnUnreachableStore`.
