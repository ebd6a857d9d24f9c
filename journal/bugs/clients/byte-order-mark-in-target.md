# Commands refused a token with a byte order mark

**Found by** a review of the commands.

**Symptom.** `explain` refused a token that `upload` accepted. An endpoint or a CA file with the mark was refused too.

**Cause.** Only the Go client removed the mark, and admin requests do not go through it.

**Fix.** The commands trim tokens and endpoints with the client's function. crypto/x509 gets a copy in memory of a CA file without its marks, of which a concatenated bundle has several.

**Tests.** `TestTargetResolution` and `TestCAFileMayHaveByteOrderMark`.
