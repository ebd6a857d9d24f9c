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
