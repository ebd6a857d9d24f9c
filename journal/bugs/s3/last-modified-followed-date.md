# `Last-Modified` followed `Date`

**Found by** a comparison with RFC 9110: 20 of 40 fresh objects. No client failed.

**Cause.** fasthttp renews its `Date` once a second, and ignores one that a handler sets.

**Fix.** The lookup of an object that is under 2 s old calls fasthttp's own renewal, through `go:linkname`.
The same change gives signed reads `Cross-Origin-Resource-Policy`, and removes the body from a `HEAD` beyond `max_connections`, [as on a node](../http/minor-violations-of-http.md).

**Rejected.** Lowering `Last-Modified` to `Date` would give one version two times, and fail a later `If-Unmodified-Since`.

**Limit.** A gateway whose clock is behind that of the index's writer can still send such a response.

**Tests.** `TestLastModifiedNeverFollowsDate`, `TestHeadBeyondTheConnectionLimitHasNoBody`.
