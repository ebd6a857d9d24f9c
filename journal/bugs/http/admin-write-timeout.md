# A client without a token held admin connections

**Found by** an independent test of the clients.

**Symptom.** A client that pipelined `GET /metrics` and read nothing still had its connection after 90 s. A header of 20,000 bytes was accepted.

**Cause.** The server had no write deadline, and net/http reads up to 8 KiB beyond `MaxHeaderBytes`.

**Fix.** A response must be written within 10 s, unless its request has the admin token. The handler checks the header's size itself.
The deadline alone lost the `401` of a request whose body never came, so that refusal no longer waits for the body.
**Cost:** a scrape or a dashboard file that takes over 10 s fails.

The listener still processes a request with both `Content-Length` and `Transfer-Encoding`, and then closes the connection.
RFC 9112 permits that, no second request can follow, and net/http does not show a handler the discarded field.

**Tests.** `TestServerWaitsOnlyForAReaderWithTheToken`, `TestLimitsRefuseClearly` and `TestServerLimitsTheHeaderTo16KiB`.
