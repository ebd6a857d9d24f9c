# nginx served a manifest as its video

**Found by** an independent test of the clients and proxies.

**Symptom.** After one request for `ID.mp4#/manifest`, every viewer got the manifest as the video, with `200`, for an hour.

**Cause.** nginx ended the path at `#` for its cache key, but forwarded the raw target. The node took `.mp4#` for an extension.

**Fix.** nginx sends a node the cache key itself as the path, so no difference between the two parsers matters.
A node also refuses a target with `#`, which protects other caches. **Cost:** none.

**Tests.** `TestNginxSendsANodeThePathOfItsCacheKey` and `TestTargetWithAFragmentIsRefused`.
