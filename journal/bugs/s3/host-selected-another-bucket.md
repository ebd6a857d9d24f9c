# A virtual-hosted write reached another bucket

**Found by** an independent test of the S3 protocol.

**Symptom.** With the domain `example.com`, a write to the bucket `media.example.com` replaced an object of `media`.

**Cause.** The gateway and the library both cut the host at the first occurrence of the domain.

**Fix.** The gateway alone converts the address, by the host's suffix. The library has no hook for that, so the gateway sets its context value for the signed path, and corrects the `Location` of a `POST`.

**Test.** `TestHostEndsWithTheDomain`.
