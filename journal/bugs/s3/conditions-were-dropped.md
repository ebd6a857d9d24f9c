# A conditional upload in parts replaced the object

**Found by** an independent test of the S3 protocol.

**Symptom.** minio-go and s3cmd send `If-None-Match` or `If-Match` only with `CreateMultipartUpload`. Above their multipart threshold, the write succeeded whatever the condition.

**Cause.** The gateway permitted the headers, assuming that the completion repeats them. It also dropped an empty `If-Match`, `If-Modified-Since` and `If-Range` on a change,
an unknown `x-amz-copy-source-if-*`, and a copy's condition with a date in another format.

**Fix.** The upload's row stores the condition, and the writer evaluates it at the completion. The others are refused. As in S3, a copy ignores a date in the future or before 1970:
to apply those failed the library's tests, in which an SDK sends them.

**Cost.** The row has a new optional field. Uploads that release 0.5.0 created have no condition.

**Tests.** `TestConditionOfACreatedUploadAppliesToItsCompletion` and `TestNoConditionOfAChangeIsDropped`.
