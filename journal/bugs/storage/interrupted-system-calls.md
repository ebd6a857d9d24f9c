# A signal could fail a volume, and a start could shrink the ballast

**Found by** a review of the fix for the [ballast of new volumes](new-volume-lacked-ballast.md). Neither was shown on processes.

**Causes.** Package `os` repeats a call that returns `EINTR`, but Pebble's `fallocate`, `fdatasync` and `sync_file_range`, and the store's own system calls, did not. Any unknown error fails a volume.
And a volume without `STATE` passed for new, so it replaced its ballast with one page, the size for an index that was not loaded yet.

**Fix.** Those calls are repeated, and so is the `ftruncate` of the cache's memory file (`TestInterruptedTruncationIsRepeated`). The ones that remain are advice, or fall back to an ordinary read. A start allocates a ballast only if there is none.

**Cost.** None.

**Tests.** `TestInterruptedSystemCallFailsNoVolume`, which covers `fallocate` and `fdatasync`, and `TestVolumeWithoutStateKeepsItsBallast`.
