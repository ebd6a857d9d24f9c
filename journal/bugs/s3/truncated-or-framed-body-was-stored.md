# A truncated body in signed chunks, and undecoded framing, were stored with `200`

**Found by** an independent test of the S3 protocol.

**Symptom.** A body that ended after its last data byte replaced the object, although the last chunk's signature and the trailer's checksum were never verified.
An anonymous `aws-chunked` upload without `x-amz-content-sha256` stored its framing as content. An upload that stalled between two chunks got `IncompleteBody`, which SDKs do not retry.

**Cause.** The library's decoder returns the `io.EOF` of its source, and fasthttp reports a short body as `io.EOF`. Framing was refused only for presigned URLs.
The twins were a signed request with an ECDSA payload type, a trailer that the payload type does not have, a digest in a form or in the query, and the `Content-MD5` of a completion.

**Fix.** [One reader decides](../../s3-whole-bodies.md) that a body is whole. A timeout of the connection replaces whichever `400` a parser has made of it.

**Cost.** An anonymous upload of botocore 1.29 with a checksum gets `501`. It never stored the right bytes.

**Tests.** `TestEveryPrefixOfSignedChunksIsRefused`, `TestUndecodedFramingIsRefused`, `TestEveryDeclaredDigestIsVerified` and `TestStallInAnyFramingIsRetryable`.
