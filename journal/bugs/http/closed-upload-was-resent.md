# curl repeated an upload whose connection was closed

**Found by** an independent review of [the fix of published refusals](../uploads/refused-upload-stayed-published.md), before its release.

**Symptom.** After a region was cut off, curl reported `503` for a listed video, and behind HAProxy `201` for one that was listed twice.

**Cause.** The gateway reported an unknown outcome by closing the connection. On a reused connection that looks like an idle timeout, so curl silently sent the upload again. HAProxy passed the close on, instead of the documented `502`.

**Fix.** The gateway answers `504`, with the cause in its detail.

**Cost.** Clients see one more status. The history checker accepts it for an upload, as it did no response, and the end-to-end client retries it.

**Test.** `gateway.TestUploadWithUnknownOutcomeGetsGatewayTimeout`.
