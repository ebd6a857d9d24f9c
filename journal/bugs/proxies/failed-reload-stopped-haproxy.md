# A reload that could not bind a listener stopped HAProxy

**Found by** an independent test of the proxies. `haproxy.cfg` of 0.5.0 has the bug, and `s3.cfg` got it with its relay.

**Symptom.** A reload added a listener whose port was in use, which `haproxy -c` does not detect. The running HAProxy stopped listening, and exited after its last transfer.

**Cause.** The new process pauses the running one while it retries the bind. HAProxy 2.6 cannot pause an abstract socket, which the relay of the health checks had, and then stops instead.

**Fix.** The relay's address is the variable `CORALREEL_CHECK_SOCKET`, which `reload.conf` sets to a path in `/run`. HAProxy pauses and resumes that socket. Transfers in progress complete.

**Limits.** Without `reload.conf` or the variable, the socket is still abstract, because that needs no writable directory and lets several instances share a machine. Such an HAProxy still has the bug.
During the 2 s of the retries, HAProxy accepts no connection, and the checks through the relay can fail.

**Test.** `TestHAProxyServesAfterAReloadThatCannotBind`, for both files, with the variables of `reload.conf`.
