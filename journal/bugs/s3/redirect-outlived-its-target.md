# A cached redirect led to `410`, and a redirected ETag failed `If-Match`

**Found by** an independent test of the S3 gateway with Chromium.

**Cause.** The `307` had the object's cache lifetime, but after an overwrite its target lasts only for `collection_delay`.
A node answers with the video's ETag, which the gateway did not know.

**Fix.** A redirect may be cached for half of `collection_delay`, less the time for which the bucket may be stale. `If-Match` accepts the ETag of an object's only extent.

**Cost.** By default a CDN asks for a redirect every 7.5 minutes instead of every hour.

**Test.** `TestRedirectEndsBeforeItsTargetAndAcceptsItsETag`.
