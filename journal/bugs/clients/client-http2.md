# One hung node blocked a whole Go client

**Found by** an independent test of the clients and proxies.

| Symptom behind HAProxy | Cause |
| --- | --- |
| With one node paused, 0 of 12 uploads succeeded | HAProxy stops reading an HTTP/2 connection once one of its uploads is blocked |
| After a silent loss of the connection, all 8 attempts used it | Canceling a stream leaves its connection in the pool |
| An upload to a hung node never stalled | Other requests kept the shared socket busy, which counted as its progress |

**Fix.** The client's own transport speaks only HTTP/1.1, as the nodes do, so a canceled attempt closes its connection. With a supplied transport,
the socket of an HTTP/2 connection is no evidence of progress. Pings would have fixed only the second symptom. Now 12 of 12 uploads take 12 s.

**Cost.** One connection to a proxy per concurrent request.

**Tests.** `TestStalledConnectionIsNotUsedAgain` and `TestOtherRequestsOfAnHTTP2ConnectionAreNoUploadProgress`.
