# Behind HAProxy, a verification outlives its client

**Found by** an independent test of the clients.

**Symptom.** With slow disks, the nodes still read a video of 60 MiB 28 s after its verification's clients had timed out. Directly and behind nginx, the reads ended within 4 s.

**Cause.** HAProxy keeps its connection to the node until the response or `timeout server` (10 min), so the node cannot notice that the client has closed.

**Open.** No fix was tried. `option abortonclose` applies to a whole backend, and would also abort clients that [half-close their connection](../http/half-close-truncated-view.md) and wait for the response.

**Test.** `TestHAProxyEndsVerificationWhenItsClientCloses` in `test/deploy`, an expected failure.

**Later.** [The proxies for a region of 800 nodes](../../proxies-at-scale.md) supersede this entry and its expected failures.
