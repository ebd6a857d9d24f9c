# A shortage of file descriptors was reported as a failed disk

**Found by** an independent test of the storage, which lowered `RLIMIT_NOFILE`.

**Symptom.** Uploads got `503` with "the disk has failed", and `status` advised to bring back failed volumes, although every disk was healthy.

**Cause.** The store reported `EMFILE`, `ENFILE` and `ENOMEM` as `ErrUnavailable`, and `localstore` translated each such error to `ErrDiskFailed`.

**Fix.** These errors have their own status, `out_of_resources`, with its own diagnosis. Release 0.5.0 reads it as `failed`.

**Test.** `TestDescriptorShortageIsNoDiskFailure`.
