# Two HAProxies with `reload.conf` shared their files

**Found by** an independent review of the proxies' files. No release has the bug.

**Symptom.** Once the HAProxy of the S3 gateways had started on the same machine, that of the nodes answered `503`.

**Cause.** `reload.conf` named one socket for the relay of the health checks. The second instance replaced it, and its relay refused the checks of the first. They also shared the file of the servers' states, and the master's socket.

**Fix.** The relay's socket has the unit's `INVOCATION_ID` in its name, and the other paths have the unit's name. Those of `haproxy.service` are unchanged.

**Test.** `TestHAProxiesOfOneMachineShareNoFile`. `systemd-analyze verify` showed the expanded paths.
