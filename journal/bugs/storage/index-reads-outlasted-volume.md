# A hung disk blocked a drain, and a stalled one the rebuild on other disks

**Found** by independent tests of storage and of a large library.

**Symptom.** 100 s after a hung volume had failed, its node's drain still made no progress, and videos stayed at risk. While a fast disk without records was stalled, the records of a dead capacity disk were not rebuilt.

**Cause.** Listings read the index on the caller's goroutine, so the failure of the volume did not end them. A verification opened its file likewise. Listings and sketches also failed during any stall, even if they needed no read of that disk.

**Fix.** Every read of the index for a request passes `readDatabase`, which ends with the volume, and so does the opening for a verification. A volume is read only if its memory lacks the answer. Repair falls back to the peer's listing if its own sketch meets a stall.

**Cost.** One goroutine switch per listed page and volume, and per file of a verification.

**Tests.** `TestBlockedIndexReadEndsWhenVolumeFails`, `TestVerificationThatIsBlockedInOpenEndsWhenVolumeFails`, `TestStalledVolumeFailsNoInventoryThatNeedsNoReadOfIt`, `TestHolderWithStalledFastVolumeCatchesUpByListing`.
