# A private URL outlived its `expires_at`

An independent test of request histories read a URL 0.3 s after its reported expiry. Two URLs with the same `expires_at` also differed.

**Cause.** The token kept the milliseconds, which the response dropped.

**Fix.** The expiry is rounded down to a second, as that of an upload URL is.

**Cost.** A URL lasts up to a second less than `expires_in_seconds`.

**Test.** `TestPrivateURLEndsAtItsReportedExpiry`.
