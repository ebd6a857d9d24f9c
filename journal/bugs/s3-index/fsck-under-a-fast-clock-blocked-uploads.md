# One fsck under a fast clock blocked S3 uploads for days

**Found by** an independent test of the S3 gateway. After one `fsck --delete-orphans` on a machine two days ahead, every upload above 4 KiB got `400`, also after restarts.

**Cause.** The command stored its own time, less `--min-age`, as the cutoff before which the writer refuses extents. The cutoff never decreases, but it is compared with the nodes' time in each ID.

**Fix.** The command takes the earlier of its own time and a node's, also for the age of a checkpoint's pages.
A rebuild takes its cutoff from the time of the last batch, and limits it in the same way.

**Cost.** One request. If the nodes' clocks jump ahead too, the cutoff still lasts until `rebuild --replace`. Lowering it would admit an extent that `fsck` has released.

**Tests.** `TestCheckUnderAFastClockStoresNoFutureCutoff`, `TestRebuildTakesNoFutureCutoffFromAFastWriter`.
