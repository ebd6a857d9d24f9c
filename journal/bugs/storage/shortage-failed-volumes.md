# A shortage failed volumes until a restart

**Found** by an independent test of storage, and by a review of the code. Ten seconds without free descriptors left up to seven of nine fast volumes failed.
The journal had the same for `ENOSPC` in Pebble's `MANIFEST`.

**Cause.** The first checkpoint after a start reopens the index, and took two failed opens for corruption. Pebble calls `Fatalf` for any error of its `MANIFEST`.
A volume that could not be opened was never tried again. A start also took a `STATE` that it could not open for a missing one.

**Fix.** Pebble's file system waits for a descriptor, except for a table, whose error Pebble survives. A volume that a shortage has failed all the same is opened again every 3 s.
That is safe beside a stopped Pebble instance, because the old volume's handle is closed. Waiting for space inside Pebble was rejected: it would block the erasure that frees space.

**Cost.** Lookups in a large index can wait for the end of a descriptor shortage. A stopped instance keeps its descriptors, so a process abandons at most 64.

**Tests.** `TestDescriptorShortageFailsNoVolume`, `TestVolumeReturnsAfterShortage`.
