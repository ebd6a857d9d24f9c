# Bad sectors, failed fsyncs and duplicates

Release 0.1.0 treated every `EIO` as a dead disk, kept the first of two copies without reading it, and replayed its log
from the page cache. The first two together lost a repaired record. The third was found by reading.

## Replay after a failed fsync

I reproduced it on Linux 7.3: ext4 on a loop device, whose sparse backing file is on a tmpfs that I filled and then emptied.

| Step | 0.1.0 | Now (3 MiB record) |
| --- | --- | --- |
| `Put` while the device fails writes | Refused | Refused |
| The process restarts; `Verify` | Succeeds, from the page cache | Not found |
| The client repeats the `Put` | Acknowledged without a write | Written and acknowledged |
| Remount; `Verify` | **Not found** | Succeeds |

| Option | Why not |
| --- | --- |
| fsync before replay, as 0.1.0 did | It covers a crash before the fsync. After a failed one the pages are clean, and it succeeds without writing. |
| Truncate the tail when the fsync fails | The disk is failing, and the process may die first. |
| Rewrite the tail before replay | Up to 512 MiB at each start, every segment in a rebuild, and it puts acknowledged sectors at risk. |
| `O_DIRECT` | It needs aligned buffers, and a second path for file systems that refuse it. Pebble would still read its `MANIFEST` from the cache. |
| **fsync, then `POSIX_FADV_DONTNEED`** | Chosen: two calls per file, and the readers stay as they are. It costs the cache of the segments that have a tail. |

Only segments and the `MANIFEST` are used after a failed fsync. A blob, a table, `IDENTITY`, `STATE` and the cluster map are
linked or renamed only after theirs succeeded, so for them only the directory entry can be undurable, and a start now fsyncs it.
The `MANIFEST` matters because a compaction with an empty tail writes no checkpoint, and unlinks its segment on the strength of the loaded one.

Wrong guess: I expected zeros after the eviction. This kernel returns `EIO` for the failed range until a remount, also to `dd`.
The range therefore counts as bad sectors. With an 8 MiB record that exceeded their limit, and the volume stayed failed until the remount.
That loses nothing and acknowledges nothing, so I left it.

## Bad sector or dead disk

Dropping a record at each `EIO` would let a loose cable empty a good disk, in replay within seconds.

| Option | Why not |
| --- | --- |
| Count consecutive errors | Reads from the page cache succeed on a dead disk and reset the count, and one bad sector under small records fails many reads in a row. |
| Write and fsync a probe file | It fails on a full disk. |
| **Read `IDENTITY` past the page cache, repeat the read, and probe again** | Chosen. It needs no space, and a transient error costs nothing. |

A disk that reads `IDENTITY` and little else fails at 1,024 unreadable positions. That limit is a judgment, not a measurement.
The decision is made once, in the `ReadAt` of segments, blobs and index tables. A bad sector is then a damaged file, for which
reads, the scrubber and compaction had a path already. Only the scanner had to learn to step over a page.

## Injecting faults into real processes

| Option | Why not |
| --- | --- |
| FUSE, loop devices, a small tmpfs | They need root or a setuid helper, and `dev` has neither. |
| seccomp with a supervisor | No code in the node, but a filter cannot be removed, so each file operation of each benchmark would cross two processes. |
| An admin request or a setting | A production node would carry a switch that anyone with the token, or a typo, could turn. |
| **A wrapper of `vfs.FS` that reads a mapped file, which only `dev` names** | Chosen. One atomic load per operation, no goroutine and no acknowledgement, and it works on a paused node. |

I did not build the first three. The variable has no `CORALREEL_` prefix, and is not a flag, because 0.1.0 must still start under a newer `dev`.
The wrapper cannot lose the pages of a failed fsync; `testutil/diskmodel` does that.

## What the checker found

Before removed nodes stopped serving, each of four complete runs reported them, with 242 to 309 reads of deleted videos. Afterwards seed 7 still had
two such reads, from a member whose disks both failed writes while the map changed. It could not persist the new map, so it installed none,
and it refused every call of a node that had it, announcements of deletions included. It kept serving its cache. Full disks can do the same.

| Option | Why not |
| --- | --- |
| Install any map without persisting it | The disk may recover. The node would acknowledge under a map that its next start has forgotten. |
| Stop serving while the map is behind | Filling the disks of a cluster would end its reads at the next change of the map. |
| **Accept announcements under any map, and install a map that removes the node without persisting it** | Chosen. Both only take something out of service. |

With that change, three runs had no violation: seed 7 on 12 nodes and seed 11 on 15, for 5 minutes each, and seed 3 on 30 nodes for 6.
Each replaced two nodes and injected 11 to 13 disk faults. Together they made 219,000 requests, on a machine that other work shared.

## Which errors are bad sectors

Release 0.4.0 knew only `EIO`. Once the scrubber read with `O_DIRECT`, one medium error failed the whole volume, and again after each restart: the page cache turns every error
of the device into `EIO`, but a direct read returns the block layer's own errno, here `ENODATA`. No test noticed, because both fault injectors also knew only `EIO`.

| Option | Result |
| --- | --- |
| Add `ENODATA` | `EILSEQ` from dm-integrity, or the timeout of a drive that retries a sector, still fails the volume, although a buffered read of the same sector costs one record |
| Every errno is a bad sector | A transport that fails twice between two successful probes, or a misaligned request, costs an intact record |
| **Repeat every failed read, and classify the second error** | Chosen. `IsRangeError` lists 9 errnos. The other 9 of `blk_errors` fail the volume, and `ENOMEM` and `ENOSPC` are shortages |

`EBADE` is both the checksum error of ZFS and a reservation conflict. The probe tells them apart, because a conflict fails every read.
`TestOnlyRangeErrorIsBadSector` and `TestTransientReadErrorCostsNothing` run with all 18.
