# A volume on overlayfs lost its read-ahead

**Found by** a comparison with the kernel's documentation of `preadv2`.

**Cause.** `EOPNOTSUPP` for `RWF_NOWAIT` was taken to mean tmpfs, but overlayfs returns it too. Such a volume got no read-ahead, and its disk reads bypassed the disk's queue as cache hits.

**Fix.** Only `statfs` identifies tmpfs. On another file system without the flag, `mincore` decides whether a read is a cache hit.

**Cost.** Three more system calls per cached read on overlayfs.

**Tests.** `TestOnlyTmpfsCountsAsMemory`, `TestReadWithoutNoWaitReturnsOnlyCachedPages`.
