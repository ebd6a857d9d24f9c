# A dropped digest trailer was not missed

**Found by** an independent test of the clients and proxies.

**Symptom.** Through nginx, uploads with a wrong `Content-Digest` trailer got `201`.

**Cause.** The proxies forward `Trailer: Content-Digest` and drop the trailer. The node verified the digests that arrived, which were none.
With `Content-Length` it did not even see the announcement.

**Fix.** An announced trailer is mandatory, with either framing.

**Cost.** Behind nginx, an upload with a correct trailer now gets `400` too, and must send the digest in its header.

**Test.** `TestUploadWithoutItsAnnouncedDigestIsRefused`.
