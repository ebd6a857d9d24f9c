# A tokens file with bare CR line endings became one token

**Found by** an independent test of the files that operators write: `--check` accepted such a file, and each of its tokens then got `401`.

**Cause.** Lines were split only at LF.

**Fix.** Every credential file is read with CR, CRLF and LF as line endings. **Cost:** none.

**Test.** `TestTokensFileWithAnyLineEnding`.
