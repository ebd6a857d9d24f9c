# A reload that could not bind a listener stopped HAProxy

**Found by** an independent test of the proxies. `haproxy.cfg` of 0.5.0 has the bug, and `s3.cfg` got it with its relay.

**Symptom.** A reload added a listener whose port was in use, which `haproxy -c` does not detect. The running HAProxy stopped listening, and exited after its last transfer.

**Cause.** The new process pauses the running one while it retries the bind. HAProxy 2.6 cannot pause an abstract socket, which the relay of the health checks had, and then stops instead.

**Fix.** HAProxy pauses and resumes a socket that has a path, and transfers in progress complete. Where the environment has `PIDFILE`, as in the unit of HAProxy's package, the relay's socket is beside that file.
Its name includes systemd's `INVOCATION_ID`. `CORALREEL_CHECK_SOCKET` overrides it.

The first fix set that variable in `reload.conf`. An HAProxy without that file kept the bug, and [two with it shared the socket](haproxies-shared-a-socket.md).

**Cost.** Each start of the unit leaves one socket file in `/run`. During the 2 s of the retries, HAProxy accepts no connection, and the checks through the relay can fail.

**Still open** without either variable. Tried:

- A socket beside the configuration, `unix@${.FILE}.sock`. With a master process, both files then served after a failed reload. It was not kept: the user `haproxy` cannot reach a socket in a directory of mode 700, and a read-only directory has no room for it. Both work today.
- One path for every instance: they then share the relay, and fail their checks. HAProxy 2.6 cannot derive a file name from the configuration's path.
- Any path with `haproxy -sf` instead of a master process. After the failed reload, `haproxy.cfg` answered `503`, because the new process had replaced the socket before it exited.

**Tests.** `TestHAProxyServesAfterAReloadThatCannotBind`, for both files, with the unit's variables, with and without those of `reload.conf`. No test runs systemd.
`TestHAProxyWithoutSystemdServesAfterAReloadThatCannotBind` is expected to fail.
