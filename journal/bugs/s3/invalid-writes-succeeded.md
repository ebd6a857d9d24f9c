# Invalid writes got `200`, and replaced data or lost their options

**Found by** an independent test of the S3 gateway, partly from leads of a code review.

| Request | Cause | Now |
| --- | --- | --- |
| A copy with an empty `x-amz-copy-source` emptied its destination | The library takes it for a `PutObject` | `501` |
| `partNumber=4294967297` replaced part 1 | The library converts it to 32 bits | `400`, in reads too |
| A URL that was presigned with the SHA-256 of an empty body stored other bytes | The exception for an SDK's default covered every algorithm | It covers only CRC32, or a query that names the SDK's algorithm |
| A completion's metadata and storage class were dropped | They were permitted because clients repeat them | `501` unless they equal the upload's, in a part too |

**Not reproduced.** The review suspected that a repeated completion can get `InvalidPart`. The parts are read before the upload, so their absence implies a visible completion.
`TestConcurrentCompletionsAllSucceed` passes with release 0.5.0 too.

**Tests.** `TestMalformedWriteKeepsTheObject` and `TestLaterRequestsOfAnUploadOnlyRepeatItsOptions`.
