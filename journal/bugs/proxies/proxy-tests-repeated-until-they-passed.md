# Tests of the proxies repeated their scenario until it passed

**Found by** an independent review of the tests, against those of 0.5.0.

**Cause.** To HAProxy, a stall of the machine is a hung node. The tests retried for 90 s, so they also passed a configuration that failed in most attempts. Three learned the result of the health checks by sending uploads, and ignored the first ones.

**Fix.** `test/deploy/haproxy_timers_test.go` has three controls, and each of these tests makes one attempt.

- A test turns off the timers that it does not test.
- It multiplies all others by five, which keeps their ratios.
- It reads the results of the health checks from HAProxy's socket. HAProxy sends requests to a server before its first check, so a test starts after that one.

Each mutation of `haproxy.cfg` failed its test:

| Test | Mutation |
| --- | --- |
| `TestNginxKeepsALateHandshake` | Either `timeout connect` is 150 ms |
| `TestNginxAddsNoWorkToAnOverload` | An unanswered check fails although the node answers reads |
| `TestProxiesSpreadFrequentReadsOfAVideo`, `TestProxiesSpreadTheOpenTransfersOfAVideo` | No limit of the rate; of the transfers |
| `TestProxiesAvoidAHungNodeWithinTheHotReadLimit` | No read skips a late node |
| `TestProxiesSendNoUploadToAnIsolatedRegion` | The check asks `/healthz`; one server of the uploads follows that check |
| `TestNginxChecksTheOtherRegionIfItsOwnIsDown` | The uploads ignore the checks of the other region |
| `TestNginxSendsAWholeUploadAfterEachResultOfItsChecks` | No `isolated_writes` |
| `TestNginxRepeatsNoReadThatLacksCores` | `Refusal-Cause` is ignored; `retry-on 503` |
| `TestNginxAnswersBurstsBesideAHungNode` | A hung node passes later checks; no read moves |
| `TestHAProxyMovesNewReadsOffAHungRegion` | Two moves instead of eight |
| `TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion` | No read moves |
| `TestHAProxySendsNoUploadToAHungTLSNode` | Uploads reuse connections |
| `TestProxiesSendTheCheckOfAnUploadToItsNode` | `balance roundrobin` |
| `TestHAProxyAnswersOtherRequestsAfterAHalfClose` | `option abortonclose` for uploads |

**An unexplained EOF.** `TestHAProxySendsNoUploadToAHungTLSNode` once got one under extreme load. If all 12 handshakes of an upload exceed 700 ms, HAProxy gives up after 8.4 s.
On a connection that has carried an earlier request, it then closes without its `503` (`TX_NOT_FIRST` in `http_return_srv_error`), so that the client retries. No node has received the upload.
With handshakes of 800 ms, an upload on a reused connection got EOF after 8.4 s, and the next one got `503`.

**Later.** A second review judged the multiplied timers looser than the tests of 0.5.0, and found further tests that retried. No test multiplies a timer now.
`runWithStallMonitor` sends a control request to each thread of the proxies every 5 ms, and discards a failed attempt only if two answers were 25 ms apart, or 15 ms in the test of hot reads.
On a machine that stalls during every attempt, that is still a repetition, and the log lists each one.

| Mutation | Tests that failed |
| --- | --- |
| Two moves instead of eight | `TestHAProxyMovesNewReadsOffAHungRegion` |
| No read moves | Both tests of bursts, `TestProxiesMoveNewReadsOffAHungNodeOfTheOtherRegion`, `TestHAProxyMovesAReadOffAHungNodeOfAnIsolatedRegion` |
| A route is skipped after 60 ms | `TestProxiesAvoidAHungNodeWithinTheHotReadLimit` |
| 150 ms of silence move a read | `TestHAProxyRepeatsNoOverlappingSlowReads` |
| A check's lateness ignores the round trip | `TestHAProxyRepeatsNoSlowReadInADistantRegion` |
| A read's response does not count as the last one | `TestHAProxyKeepsASlowReadOnANodeThatAnswers` |
| An unanswered check fails although the node answers reads | `TestNginxAddsNoWorkToAnOverload` |

That work found [a read that stayed on a hung node](haproxy-forgot-an-unanswered-check.md), and [uploads before the first check](upload-before-first-check.md).
HAProxy now also adds `Cache-Control: no-store` to an overloaded node's refusal, as the nginx of 0.5.0 did. The nodes send it themselves.

**A third review** found that any gap excused any failure, for five minutes: on busy cores, 5 of 7 deterministic failures were discarded.
Now an error carries the time span of its request, only a gap within that span counts, and the third attempt is final. An error without a request is never discarded.
The new limit at once caught a mistake in [a change of the configuration](haproxy-held-download-on-hung-node.md), although most of its attempts had met a stall.

With a load average of 150 to 200 on 16 cores, 9 of 281 attempts were discarded, 5 of them among the 21 of the hot-read limit, and no test failed.
As root, the proxies and the test now run at a higher priority. Then 1 of 97 attempts of the most sensitive tests was discarded.

Three tests still wait for the first health checks, because [uploads before those](upload-before-first-check.md) remain an open bug.
