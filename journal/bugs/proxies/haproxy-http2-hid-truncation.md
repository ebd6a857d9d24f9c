# Behind HAProxy, a browser accepted a truncated video

**Found by** an independent test of the proxies with a real browser.

**Symptom.** After a node's death, Chromium's `fetch` and its downloads ended without an error after 11 to 18 of 60 MB, in 3 of 3 runs.

**Cause.** HAProxy 2.6 ends the HTTP/2 stream of a truncated response without a reset, and Chromium does not compare such a stream with `Content-Length`. nginx resets the stream.

**Fix.** The shipped file offers only HTTP/1.1.

**Cost.** A browser opens at most six connections to that proxy, so a page with more paused players needs nginx.

**Test.** `TestProxiesEndNoTruncatedStreamWithoutAReset`.
