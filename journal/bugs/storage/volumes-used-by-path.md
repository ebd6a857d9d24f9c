# A volume was identified once, and then used by path

**Found** by an independent test of storage. After `umount --lazy`, 6 to 10 of 10 acknowledged uploads went into the empty mount point and were lost.
A foreign disk that was mounted over a volume lost every replica. The cluster map was written to the new disk of a failed volume, which `--replace` then refused.

**Cause.** Every file was opened by its full path, and the map store never forgot a directory.

**Fix.** A volume opens its directory once (`platform/diskhandle`). Its own files, Pebble and the map store go through that descriptor, and fail once the volume is closed.
The probe fails a volume whose path leads elsewhere, or whose `IDENTITY` has changed. Until then writes reach the original disk.
A check of `IDENTITY` before each write would have left a race. `os.Root` would have needed a copy of Pebble's file type, so paths go through `/proc/self/fd`.

**Cost.** A node needs `/proc`. Each probe also reads `IDENTITY` from the page cache.

**Tests.** `TestVolumeWritesOnlyToDirectoryThatItOpened`, `TestForeignVolumeAtPathFailsVolumeAndStaysIntact`.
