# What the store's reads and writes cost

## Problem

The store took 7% of the small mix and about 13% of the real-size one. Every read allocated and zeroed its result. The goal for a video's upload and demotion was half.

Times are from a shared AMD EPYC guest, on cores of their own but with heavy work on the others: three alternating runs against `84f4a81`, with `GOMAXPROCS=2`.

## Reads

`go test ./internal/storage/blobstore/diskstore -run '^$' -bench Read`, on tmpfs. The benchmark's small heap makes collections more frequent than in a node, which flatters the gain.

| µs per read | Before | Pooled buffers, and one system call |
| --- | --- | --- |
| A 550-byte fragment | 5.4 to 6.9 | 3.7 to 4.7 |
| An 8.3 KB replica | 11.6 to 14.4 | 6.3 to 7.4 |
| One 17 KB shard | 40 to 58 | 10 to 12 |
| A 256 KiB chunk | 475 to 560 | 98 to 142 |

A read allocates nothing. It still moves each block over the preceding checksum. In a bare loop on ext4 and a loaded machine, that took 52 to 59 µs per chunk, a `preadv`
that scatters the checksums 62 to 65, and a copy from a scratch buffer 65 to 67.

## A prefetch

Sixty-two real-size videos on ext4 with an empty page cache, 200 KB of each, one run: 4.30 MB of disk reads per prefetch before, and 2.37 MB in 9.3 reads after.
A full view stayed at 8.5 to 8.7 MB. The targets of 9 reads and a quarter of the bytes are missed. A start shard lies at the other end of its fragment from the first shard, so
six holders either read the whole fragment or seek twice; above one window they always seek twice. By arithmetic, exact reads everywhere would take 15 reads for under a tenth of the bytes.

- Rejected: a copy of the first shard in the trailer. It adds 0.04 stored bytes per byte.
- Rejected: the start shard before the payload. The previous release could not read such a record after a rollback.

## Writes

| Change | Alone |
| --- | --- |
| Seal the active segment, and wait again, before compacting it | At 150 small uploads a second on 30 nodes, from 27 KB copied per video to none. The fast disks then hold 3.0 times their live bytes instead of 2.2, with a half-life of 2 s (one run) |
| One switch of goroutines per commit instead of a yield, and `fstat` instead of `stat` | Within the noise |
| Write each staged chunk on another goroutine, so that a stall can abandon it | 119 to 123 ms per real-size video against 91 to 111. Now only repair and promotion pay it |

`BenchmarkVideoLifecycle` makes all nodes' writes and read-backs for one video. On tmpfs it went from 623–832 to 612–710 µs of CPU at 8.3 KB, and from 85–90 to 67–87 ms at 8.3 MB.
The ranges overlap, as they do on ext4, so **the half is missed**. In the profile of the real-size mix, 93% of a staged write is the system call, mostly its allocation of pages.

**Rejected: reusing the file of a released replica.** In a bare loop on a loaded machine, writing 8 MB took 9 to 11 ms of CPU into a new file. Overwriting a cached one took 1.5 ms on tmpfs and 3 ms on ext4, but one
that had left the page cache 15 to 16 ms. A deployment releases a replica after hours, so the gain exists mostly in compressed time. It would also keep a deleted video's bytes in another's file.

## Memory

The locator tables of 34 million fragments take 544 MB, and the collector let as much garbage accumulate again. The store now lowers `GOGC` as they grow.
In `BenchmarkScale`, three restarts peaked at 844, 888 and 885 MiB, against the [earlier](index-lookups.md) 1,246 to 1,330. It stores no commit markers, which add 8 bytes each.
Tables outside the Go heap would save the remaining tenth, for an allocator of their own; that was not built.

## An idle node

Neither Pebble nor the disk monitor has a ticker. In a profile of 30 nodes without clients, answering summaries took 3.7% and the disk probes 2.1%, without their wake-ups.
The probes now run half as often, on the tick that the other loops share. That was not measured alone.
