# A revoked key's upload replaced an object of a bucket that was created again

**Found by** an independent test of the S3 protocol.

**Cause.** A request is authorized before its body is read, and the commit resolved the bucket's name again.

**Fix.** Each change carries the ID of every bucket that its authorization read, and its access key. The writer refuses it unless they still exist.
It does not compare the policy: any `key grant` would then fail every upload in progress. So an upload outlasts the removal of its grant, as in S3.

**Cost.** The writer reads one more row for each distinct access key of a batch.

**Tests.** `TestUploadEndsWithWhatAuthorizedIt` and `TestWriterChecksTheAuthorization`.
