# A QuickTime movie that starts with a `free` box

**Found by** an independent test of the clients. The movie was served as `application/octet-stream`.

**Cause.** The detection library accepts a leading `free`, `skip`, `mdat` or `pnot` box only if its content starts with a zero byte.

**Fix.** If the library finds no known type, such a box with a size that is not text means QuickTime. **Cost:** none.

**Test.** `TestQuickTimeWithoutAFileTypeBoxIsDetected`.
