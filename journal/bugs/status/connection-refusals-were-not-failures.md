# A region at its connection limit was `HEALTHY`

**Found by** an independent test of the clients. With `http.max_connections` exhausted, a region refused 180 of 180 cold reads, uploads and deletes, and neither `status` nor an alert showed it.

**Cause.** The refusal counted as a request of the kind `other`, and as no failure.

**Fix.** It counts as a failure with the reason `overloaded`, and with the kind of its request, whose header the server had already read.

**Cost.** None. Connections beyond 256 concurrent refusals are closed unread, and stay uncounted. The 256 show the outage.

**Test.** `TestRefusalAtTheConnectionLimitIsAFailureOfItsKind`.
