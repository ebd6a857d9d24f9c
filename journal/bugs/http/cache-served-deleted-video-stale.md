# A shared cache served a deleted video beyond `http.cache_max_age`

**Found by** a test of public bug reports. Traffic Server, with its default settings, served a video 10 s after its delete with `max-age=3`, while the origin answered `503`.

**Cause.** `max-age` alone permits a stale response while the origin fails (RFC 9111, section 4.2.4). Only private URLs and the S3 gateway's signed URLs had `must-revalidate`.

**Fix.** Videos and manifests have it too. It applies only to stale responses and `immutable` only to fresh ones, so both stay.

**Cost.** 17 bytes per response, in a string that is built once. A cache no longer hides an outage of its origin beyond `max-age`.

**Test.** `TestNoCacheableResponsePermitsStaleUse`.
