# `?prefix=` changed the authorization of a read, and an empty prefix escaped a `Deny`

**Found by** an independent test of the S3 gateway. With `s3:*` allowed for the prefix `public/*`, anybody read `private/video.mp4?prefix=public/`.

**Cause.** The library took `s3:prefix` and four other keys from any request, and omitted empty values.

**Fix.** The gateway [evaluates conditions itself](../../s3-policies.md). A key exists only for the actions for which S3 defines it, and an empty value is a value.
An empty `If-None-Match` stays absent, because it protects nothing.

**Test.** `TestGatewayAgreesWithReferenceEvaluator`, `TestEmptyHeaderIsAValueButNoPrecondition`.
