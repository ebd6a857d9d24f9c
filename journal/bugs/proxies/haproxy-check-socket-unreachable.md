# The manual omitted what the socket of HAProxy's checks needs

**Found by** an independent test of the proxies.

**Symptom.** With a `chroot`, or a `PIDFILE` below a directory of mode 0700, HAProxy started and answered every request with 503. A reload that could not bind a listener refused connections for about 2 s, which the manual did not say.

**Cause.** The master binds the socket beside `PIDFILE` as root, and the worker connects after its chroot, as the user `haproxy`. The shipped files have neither condition.

**Change.** docs/cdn.md and the comments of both configurations state the requirements and the 2 s. The behavior is unchanged, so there is no new test.
With real nodes, a chroot and an abstract socket served 67 of 67 reads. A reload with a port in use then stopped HAProxy, which the manual says too.
