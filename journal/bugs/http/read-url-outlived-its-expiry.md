# A private URL outlived its `expires_at`

An independent test of request histories read a URL 0.3 s after its reported expiry. Two URLs with the same `expires_at` also differed.

**Cause.** The token kept the milliseconds, which the response dropped.

**Fix.** The expiry is rounded down to a second, as that of an upload URL is.

**Cost.** A URL lasts up to a second less than `expires_in_seconds`.

**It then ended a few milliseconds early,** as a code review found. The encoder varies the milliseconds until the token has the route of its ID, and it counted down.
It now counts up, and a node ignores the milliseconds. So the URLs that 0.5.0 has issued also end at their reported expiry.

**Test.** `TestPrivateURLEndsAtItsReportedExpiry`.
