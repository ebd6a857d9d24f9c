# HAProxy held uploads on a hung node

**Found by** an independent test of the proxies.

**Symptom.** Of 60 uploads that began after one of three nodes was paused, 4 got no response within 30 s. So could a verification, a request for a signed URL, and any request to a hung S3 gateway.

**Cause.** These requests reused idle connections until health checks removed the node, and only the timeout of 10 minutes ended them.

**Fix.** All 60 now get `201`.

| Request | Rule |
| --- | --- |
| An upload | It has a new connection. A hung node completes no TLS handshake, so the upload moves before it is sent. |
| A verification | It moves after 3 s, if its node has answered nothing for 2.5 s |
| A request for a signed URL, or a preflight | It is idempotent, and follows the rules of a read |
| An S3 read | It moves after 4 s, if two health checks of its gateway are unanswered at once. A relay counts them |

`on-marked-down shutdown-sessions` was not used. A node that drains or stops is marked down too, and must end its uploads.

**Cost.** One TLS handshake for each upload and each check of one. `s3.cfg` has a third list of servers.

**Limit.** HAProxy decides once for each attempt. A request whose node hangs later than that still waits until the node resumes, at most 10 minutes.

**Still open:** an upload to a hung node without TLS. `TestHAProxyEndsAnUploadOnAHungNode` is the expected failure. So is [a write to a hung S3 gateway](haproxy-held-writes-on-hung-gateway.md).
The rule of verifications ended both with `502`, and was undone. An independent test showed that HAProxy then lost 38 of 40 refusals of unfinished uploads, without any fault.
While a `tcp-response` rule waits, HAProxy 2.6 can close the client's connection without a response that the node follows with a half-close. Waiting for `res.len` instead of `status` lost 37 of 40.

**Tried for the nodes:** the attempt for the gateways, as a third health check of each node, every 700 ms. The check of `reads` cannot serve for it, because `use-server` still selects a server after a `404`.
The upload got `502` after 13 s, and the tests of refusals, stalls, stops and overloads passed. It was not kept, because it harms every cluster to help those without TLS.
[The checks of 800 nodes](haproxy-checks-of-a-large-region.md) took 0.41 and 0.45 cores instead of 0.32 and 0.31, and each start needs a third handshake per node.
By its rules, an HAProxy that lacks cores for its checks would also end every upload in progress.

**Tests.** `TestHAProxySendsNoUploadToAHungTLSNode`, `TestHAProxyMovesOtherIdempotentRequestsOffAHungNode` and `TestS3HAProxyMovesAReadOffAHungGateway`.
`TestProxiesForwardTheRefusalOfAnUnfinishedUpload` shows the regression. Three more keep an upload through a stall or a graceful stop, such as `TestHAProxyKeepsAnUploadThroughAStallOfItsNode`.
