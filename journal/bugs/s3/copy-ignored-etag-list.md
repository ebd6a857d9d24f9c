# A copy ignored a list of ETags

**Found by** an independent test of the gateway. With the source's ETag second in `x-amz-copy-source-if-none-match`, the copy replaced its destination.

**Cause.** The library compares one ETag, and only reads reduced a list to its matching member.

**Fix.** `CopyObject` and `UploadPartCopy` do the same.

**Cost.** None.

**Test.** `TestCopyComparesEveryETagOfAList`.
