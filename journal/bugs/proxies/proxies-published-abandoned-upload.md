# Behind the proxies, an abandoned upload was published

**Found by** an independent test of the proxies.

**Symptom.** On links of 1 Mbit/s, a client sent 2 MB and closed after 2 s. Behind nginx, 6 of 6 such uploads were published when the links recovered 9 s later.
Directly, and behind the nginx of 0.5.0, none was. HAProxy alone publishes them in 0.5.0 too.

**Cause.** nginx now passes every request to HAProxy. Its backend `writes` takes a close for a half-close, so the node never learned that the client had left.

**Fix.** nginx never half-closes. The writes from its socket have the backend `nginx_writes`, which keeps `option abortonclose`.
Reads do not abort: each abort would close a pooled connection, so clients that time out in an overload would add TLS handshakes to it.
An isolated node refuses an upload at once, so `isolated_writes` needs no twin.

**Cost.** One more list of servers, without checks of its own.

**Test.** `TestNginxEndsAnUploadWhenItsClientCloses` in `test/deploy`.

**Open.** HAProxy alone still publishes the upload: `TestHAProxyEndsAnUploadWhenItsClientCloses` is an expected failure.
With `option abortonclose` in `writes` it ends that upload, but a half-closed one then gets no result, and `TestHAProxyAnswersOtherRequestsAfterAHalfClose` fails.
A node tells the two apart by [sending the start of its status line](../http/half-close-refuses-waiting-upload.md), and HAProxy forwards only whole headers.

**Tried:** a mock node that sends `100 Continue` every 500 ms while the upload waits. HAProxy forwards those, a closed client resets, and the node's request ended after 1 s. A half-closed client got its `201`,
as did Go, curl and Python. But `fetch` of Node.js 20 failed with `bad response`, for an upload that was stored. That is worse than the bug, so no node sends them.
