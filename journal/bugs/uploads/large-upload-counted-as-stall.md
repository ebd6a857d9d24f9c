# The fsync of a large upload counted as a stalled disk

**Found by** an independent test of clients. Without any fault, 3 of 4 uploads of 850 MiB to 1 GiB got `503`, "the disk is stalled", after their last byte. The holders shared one busy disk.

**Cause.** A replica was synced only at its end, so one `fdatasync` wrote the whole video, and took over 3 s.

**Fix.** A blob is synced after every 32 MiB, whether an upload, a repair or a move writes it. A failed sync fails every later write to that blob, because it may have lost pages.
The upload of 850 MiB then succeeded in 2 of 2 runs, but so did the old build beside it.

**Cost.** One `fdatasync` per 32 MiB of a replica.

**Test.** `TestLargeReplicaIsSyncedWhileStaged`.
