# A failed pipeline published a truncated video

**Found by** a review of the manual, which had a warning in place of a safe default.

**Cause.** A pipe ends in the same way whether its producer has finished or failed.

**Fix.** `coralreel upload` refuses a pipe without `--size`, `--sha256` or `--unverified-stream`, before it reads a byte. A mismatch uploads nothing.

**Rejected.** Checking the container's structure. A transcoder that fails can still write a valid trailer.

**Cost.** A script that pipes into the command needs one more flag.

**Tests.** `TestStreamIsUploadedOnlyIfItIsKnownToBeWhole`, `TestRedirectedFileNeedsNoCheck`.
