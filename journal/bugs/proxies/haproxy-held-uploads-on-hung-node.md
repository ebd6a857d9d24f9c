# HAProxy held uploads on a hung node

**Found by** an independent test of the proxies.

**Symptom.** Of 60 uploads that began after one of three nodes was paused, 4 got no response within 30 s. So could a verification, a request for a signed URL, and any request to a hung S3 gateway.

**Cause.** These requests reused idle connections until health checks removed the node, and only the timeout of 10 minutes ended them.

**Fix.** All 60 now get `201`.

| Request | Rule |
| --- | --- |
| An upload | It has a new connection. A hung node completes no TLS handshake, so the upload moves before it is sent. If it was sent, it gets `502` after 3 s, provided that its node has answered nothing for 2.5 s |
| A verification | It moves by that second rule |
| A request for a signed URL, or a preflight | It is idempotent, and follows the rules of a read |
| An S3 request | After 4 s a read moves and a write gets `502`, if two health checks of its gateway are unanswered at once. A relay counts them |

`on-marked-down shutdown-sessions` was not used. A node that drains or stops is marked down too, and must end its uploads.

**Cost.** One TLS handshake for each upload and each check of one. `s3.cfg` has a third list of servers.

**Limit.** HAProxy decides once for each attempt. A request whose node hangs later than that still waits until the node resumes, at most 10 minutes.

**Tests.** `TestHAProxyEndsAnUploadOnAHungNode`, `TestHAProxySendsNoUploadToAHungTLSNode`, `TestHAProxyMovesOtherIdempotentRequestsOffAHungNode` and `TestS3HAProxyEndsARequestOnAHungGateway`.
`TestHAProxyKeepsASlowUploadOnAStoppingNode` and `TestS3HAProxyKeepsASlowWriteOnAStoppingGateway` guard a graceful stop.

**A regression of the first fix.** In an isolated region, uploads shared the rule of reads, so a stall of 200 ms gave them `502`. They have their own backend now: `TestHAProxyKeepsAnUploadThroughAStallOfItsNode`.
