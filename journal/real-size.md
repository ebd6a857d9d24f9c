# Real-size videos: hot reads, misses, cold reads and uploads

The figures of sections 1 to 5 are from a 30-node local cluster on 6 cores of an AMD EPYC guest that was **shared with other heavy
work**; timings there vary by up to a factor of two. They are single runs unless a range is given.

## 1. Cached reads

**Problem.** The gateway alone serves 4.3 GB per CPU-second, but `go run ./bench --rows hot-real` reported 0.44.

**Cause.** The row measured misses. Each of 30 caches must fetch each of 24 videos, the rarest of which gets 1% of
the reads, so about 3,000 reads fill only two thirds of the rare entries. Misses are expensive, so the calibration chose a
low rate, at which the caches never filled. Filling also touches 6 GB of new memory, whose zeroing was the top of
the profile. Three successive runs on one new cluster gave 0.05, 0.39 and 2.0 GB per CPU-second.

The comparison now reads the hot set through every node first. It also turns `tcp_nopush` off for nginx's large
files, which [favors nginx](hot-serving.md).

| 2 server cores, three alternating runs | GB per CPU-second | Coralreel's ratio | Target |
| --- | --- | --- | --- |
| Coralreel, 33 processes | 2.46 (2.44-2.51) | | |
| Bare sendfile, one process | 3.3 (3.17-3.35) | 0.75 | 0.9, missed |
| nginx | 3.4 to 3.7 (two runs) | 0.7 | 1.5, missed |
| SeaweedFS | 1.07 (1.07-1.15) | 2.3 | 2, met |

In the cluster's profile `sendfile` is 68%, the runtime's monitor thread 8%, its scheduler 4% and the last misses
4%. The rest of the gap is the cost of 33 processes on two cores. The table precedes the timer slack that local
nodes now get, which is aimed at the monitor thread.

## 2. Misses

**Roofline** per 256 KiB chunk, from the primitives: two digests (86 µs), AES-GCM twice (180), a checksum (13),
four copies in the kernel and about seven in the processes (330). That is about 600 µs, or 0.43 GB per CPU-second.

```sh
coralreel dev up --detach --set cache.memory_bytes=64MiB     # the hot set is about 200 MB
coralreel bench prepare --size real --hot-videos 24
coralreel bench --size real --workload hot --rate 80 --warm-up 5s --duration 5s
```

| Cumulative changes, two alternating runs | MB per CPU-second |
| --- | --- |
| Start | 304, 288 |
| Heap ballast of 32 MiB; sendfile after 32 sends instead of 10; timer slack | 323, 286 |
| A replica is read and hashed chunk by chunk | **364, 311** |

These rates include the hits, so a miss is still well above its roofline. The profile is flat: zeroing new huge
pages for the cache 13%, AES-GCM 10%, `memmove` 8%, BLAKE3 7%, the kernel's copies 7%.

- **Ballast.** A node's heap is a few MiB, so each 4 MiB range started a collection, and the scavenger returned
  pages that the next range faulted in again. Alone, at 50 reads a second: 233 MB per CPU-second without, 280 with
  32 MiB, and 277 with 96 MiB. Cold reads: 63, 79 and 89. The table above does not confirm the gain, which is within
  this machine's noise. The ballast is never written; a busy node holds up to 32 MiB more garbage.
- **Later sendfile.** By the profile, replacing a shared huge page cost at least 1.7 ms here, against 0.45 ms in the
  microbenchmark from which the threshold of 10 came. The change was not measured alone.
- **Chunk by chunk.** Zeroing, reading, checksumming and hashing 4 MiB were four passes over more than the L2 cache holds: 9 to 13%.
- **Hedges.** A gateway asked a second replica after a fixed 300 ms, so an overloaded owner's 4 MiB ranges were
  sent twice. The delay now grows with the range. This was found by reading, and not measured alone.
- **Not built:** pooled buffers and a vectored response. Zeroing is 3% and one copy less than that, and both need
  ownership rules across the transport.

## 3. Cold reads

These figures are from the network simulator, which hides TCP's round trips. Section 6 supersedes them.

`coralreel bench --size real --workload cold --rate 10 --warm-up 1s --duration 12s`, on 60 cold videos. The
target is the first 256 KiB within 1.5 round trips, or 120 ms, at p99. The samples are small, so p99 is nearly the maximum.

| | Reads | p50 | p99 | MB per CPU-second |
| --- | --- | --- | --- | --- |
| Healthy | 110 | 92 ms | 118 ms | 92 |
| One region killed, 7 reads a second | 85 | 93 ms | 114 ms | 84 |

Three earlier runs of 6 s on new processes had 109, 139 and 168 ms, so the target is met without margin.
Some of these reads hit a cache: 0.34 bytes crossed regions per byte served, against 0.4 for a rebuild.
A stream reads 12 MiB ahead, which bounds one reader at 150 MB/s over an 80 ms round trip. Thirty simultaneous
readers of one cold 60 MB video took 3.3 s, limited by the 6 cores.

## 4. Uploads

A small upload is six messages and six fsyncs. At 2,000 uploads a second, each pair of nodes exchanges 13 of them
a second, so no message shares a write and few records share an fsync. In the profile, fsync is 16%, the rest of the store 15%,
and the transport's reads and writes 25%.

| CPU µs per stored copy | Rate per second | Cost |
| --- | --- | --- |
| Coralreel, `go run ./bench --rows upload`, 2 cores at 68% | 266 | 868 (744-878) |
| SeaweedFS, the same, at 74% | 9,215 | 161 (160-174) |
| Coralreel, `bench prepare`, 6 cores saturated | 2,000 | 409, 421 |

**The target, less than SeaweedFS, is missed** by 2.5 to 5 times. SeaweedFS is one busy process that makes no call to another;
here each of 30 processes stores 53 copies a second, and wakes up for each.

**Tried and not kept:** seeding the draw of the group with the wall clock, in steps of 40 ms, so that all gateways
write to the same six nodes at a time. At 1,200 uploads a second it lowered the cost per copy from 637 to 466 µs,
and p99 from 324 to 152 ms. But it puts a whole burst in one group, and helps only videos of kilobytes.
A bounded form, with batched calls, was adopted later: see [small writes](small-writes.md).

Real-size uploads cost 27 ms of CPU per MB for all six copies, or 220 MB stored per CPU-second. The cluster took
150 MB/s on its 6 cores.

## 5. The command line

| Two runs | Wall time | Client's CPU |
| --- | --- | --- |
| `--help` | 36 ms (one run) | |
| `upload`, 8.3 KB | 140 ms | 60 ms |
| `download`, 8.3 KB | 40 to 49 ms | 50 to 60 ms |
| `upload`, 200 files of 8.3 KB, 16 at a time | 1.26 s (one run) | 210 ms |
| `upload`, 60 MB | 0.93 s | 150 ms |
| `download`, 60 MB, not cached at its gateway | 0.18 to 0.32 s | 120 to 190 ms |

The client is not the bottleneck in any row. A small command is mostly the initialization of etcd's packages, which one
binary cannot avoid, and many small files wait for one round trip per 16.

**Second look, against curl**, on an idle 8-core guest with one endpoint. The table above overlooked that the wait per 16 files is the client's choice.

| Wall time, two to four runs | `coralreel` | curl |
| --- | --- | --- |
| Upload, 8.3 KB | 124 to 129 ms | 102 to 115 ms |
| Download, 8.3 KB | 29 to 39 ms | 14 to 17 ms |
| Upload, 60 MB | 0.94 to 1.41 s | 1.07 to 1.21 s |
| Download, 60 MB, cached, to a file | 107 to 121 ms (350 and 616 ms the first two times) | 133 to 152 ms |
| The same, discarded | 59 to 79 ms, verified | 28 to 55 ms |
| Upload, 2,000 files of 8.3 KB | **11.3 s** at 16 a time (one run); 3.1 s at 64; 2.4 s at 256 | 3.9 s with `--parallel` |
| The same with the new default of 128 | **2.4 s** (one run) | |

The default now grows from 16 to 128 as the mean file shrinks below 1 MiB. The remaining 15 to 20 ms of a small command are
spread over hundreds of package initializers, none above 2 ms. The Go client was timed only through these commands.

## 6. Real TCP

**Problem.** On 30 machines, a cold video's first 256 KiB took 470 ms at p50 and 0.9 to 1.4 s at p99, against 92 and 118 ms in
section 3. The network simulator is a proxy, so its senders are acknowledged at once. `bench/delayline` delays IP packets
instead, and reproduced it on one machine: 422 and 958 ms. [runs-scale](runs-scale.md#real-size-videos) has the commands.
Unless noted, the figures below are from idle 8-core AMD EPYC guests.

**Roofline.** A new or idle connection sends 14 KB in its first round trip, and twice as much in each next one. A plain socket took 2 round
trips for 17.5 KB, which is one cell, and 4 for 105 KB, the six remote cells of a chunk. The first fetch was four chunks through one relay,
interleaved with the next twelve: 5 or 6 round trips, and more behind another read.

### The first chunk

Cold p50 and p99 in ms, at 12 reads a second after 1,000 warming reads; one run of about 180 reads per cell. The changes were switches in one
temporary build. Commit 7e98475 has all of them, and its parent none.

| Cumulative changes | CUBIC, defaults | CUBIC, sysctl file | BBR, defaults |
| --- | --- | --- | --- |
| Start | 422, 958 | 93, 664 | 150, 463 |
| The first chunk is a range of its own | 332, 901 | 89, 336 | |
| The owner asks the six remote holders, without a relay | 336, 447 | 88, 336 | |
| One spare cell | | 87, 336 | 111, 360 |
| Read-ahead uses the bulk connections | **172, 188** | **87, 92** | 111, 127 |

| Host setting by itself | Old code | New code | New code, just after a start |
| --- | --- | --- | --- |
| None | 422, 958 | 172, 188 | 174, 195 |
| `tcp_slow_start_after_idle = 0` | | 88, 94 | 172, 193 |
| `initcwnd 32 initrwnd 32` | 340, 672 | 88, 101 | 90, 108 |
| Both, and large buffers | | 87, 95 | 88, 91 |

- **Settings alone do not reach the target, and neither does the code.** A cell is 13 segments, and the initial window 10.
- **Wrong guess:** that direct reads would suffice. Read-ahead went to the same holders, and overtook the first chunk on at least one of six connections.
- **The spare cell** does nothing on a clean link. With 0.3% of packets lost it lowers p99 from 275-348 to 167-173 ms (six runs each, of single-chunk reads), for 17 KB per video.
- **Bulk connections cost** two round trips when they are new, so 60 MB to the last byte took 1.0 to 1.5 s on default hosts, against 1.2 to 1.6 s before, and up to 2.4 s until
  the hedge delay allowed for the handshake and for slow start. Admission control got the same allowance, by reading: it would take slow start for congestion.
- **BBR** keeps its window when idle, but paces a cell over 20 to 40 ms. A process may select CUBIC only if the host allows it, so that is a route option.
- **Not built:** thirds of a cell from nine holders, which would fit the default window. It needs a decoder for partial cells.

### Uploads

| One upload of 60 MB, 27 on three guests | Seconds |
| --- | --- |
| Start | 2.05 to 2.51 |
| The two targets of a region take turns as the forwarder | 1.23 to 1.95 |
| And the sysctl file | 1.36 to 1.70; 0.62 to 1.02 in three on used connections |
| And the route options | 1.23 to 1.74; 0.62 to 1.10 in six |
| The sysctl file by itself (six uploads) | 1.55 to 1.75; 0.61 in one |

With turns, one failed forwarder would cost its region both targets, so its chunks are sent again directly.

- **Tried and removed** (commit e173abd): forwarding inside the gateway's region too, so that it sends three copies instead of four. On nine
  machines at an MTU of 1500: 2.3 to 4.8 s without, and 2.3 to 5.3 s with it (13 and 15 uploads), with or without the sysctl file. Those links lost packets.
- **Wrong guess:** that CUBIC is right for all traffic between regions. On 30 machines, uploads just after a restart took up to 14 s. In the delay line with `LOSS=0.001`, on
  the shared machine, CUBIC took 1.4 to 24.9 s and BBR 1.4 to 1.8 s (eight each). A node now selects BBR when it dials a bulk connection: 0.6 to 1.8 s on CUBIC routes (12 uploads).
  That was not repeated on separate machines.
- **Tried and removed** (commit 326121f): BBR for bulk responses too. No gain was measured, and it was suspected of raising cold p99 on the shared machine.
  That suspicion was not confirmed: the next section has the likelier cause.

### The final code, on the shared machine

Cold p99 in ms with all host settings, in the first 11 s of new processes; alternating runs of about 100 reads.

| Build | Runs |
| --- | --- |
| Commit 7e98475 | 104, 104, 98, 103 |
| Commit 0b16c61 | 176, 130, 143, 111; then 120, 139, 256 |
| The same without huge pages in the heap (commit 6de5755) | 92, 112, 100, 141 |
| And without the delay of read-ahead (section 7) | 97, 117, 117 |

So huge pages cost real-size reads their margin, at least while a new process first touches them. A long run was not measured.

Four other runs, of about 60 on this machine, failed 7 to 94% of their reads, with and without BBR. Where `ss -ti` was recorded, the median round trip had grown from 80 ms to several hundred,
so the delay line was starved of CPU. None of eight runs failed with a higher priority for it, and none on the idle guests. But it shows that **on a saturated
link read-ahead times out instead of slowing down**, and hedges and the generator's retries then keep the link saturated. Release 0.1.0 still did that; [flow-control](flow-control.md) has the fix.

## 7. Viral videos

One cold 60 MB video was read twice through each of 30 local nodes, at 20 reads a second, with curl. Each figure is the longest time to
the first byte after the first second, in ms.

| Runs on one guest, interleaved | Per video |
| --- | --- |
| Before section 6 | 15, 56, 42 |
| Section 6 | 47, 40, 26, 41, 36, 29 |
| And waiters are woken before the cache is filled (not kept, never committed) | 224, 66, 26, 16, 21, 37 |
| And read-ahead starts only after the first chunk | 17, 20, 31, 23, 19, 37 |
| On another guest: section 6 | 258, 87, 57, 125, 39, 91 |
| And read-ahead waits for the first chunk for at most 25 ms (kept) | 20, 93, 39, 67, 22, 34 |

The limit keeps a cold read's second range from waiting a whole round trip. `coralreel bench --workload viral --viral-largest` at the same rate, through
the delay line, had a p99 of 262 to 573 ms before section 6, and 57 to 170 ms after it. Through the simulator it does **not** confirm the delay of read-ahead: 21, 32, 199
and 303 ms without, and 24, 24, 103 and 311 ms with it. Those follow the generator's own lag of 2 to 162 ms, so they measure 8 cores that fill 30 caches.

## 8. Rebuilds and misses: CPU and disks

| MB per CPU-second, 8 cores, alternating runs | Cold, 40 reads/s | Hot with a small cache, 120 reads/s |
| --- | --- | --- |
| Before section 6 | 73, 79, 99 | 432, 429, 468 |
| After it | 102, 94, 84 | 471, 379, 377 |
| `GODEBUG=madvdontneed=0` | 94, 108 | 414, 489 |
| `GOGC=400` | 34, 35 | 127, 300 |

**No gain was found.** The profile of a rebuild is flat: AES-GCM 15%, the kernel's copies 5%, `memmove` 8%, page faults 7%, the scheduler 7%, the collector 5%, BLAKE3 5%,
zeroing 4% and decoding under 2%. So pooled buffers could save a quarter at most. A larger heap is much worse, probably because a guest's first touch of a page is expensive.
**Not built:** a rebuild at the first gateway instead of the owner, which would halve the encryption and hashing, but leaves the owner nothing to promote from.

**Reads from disk.** With the store's files dropped from the page cache, the kernel's read-ahead fetched the fragments of other videos. Segments are now read with `POSIX_FADV_RANDOM`.

| `read_ahead_kb` | Bytes read per byte served: before, after | Operations per MB served: before, after |
| --- | --- | --- |
| 8192, two runs | 2.6 and 2.6; 0.97 and 0.91 | 4.2 and 3.2; 6.8 and 5.4 |
| 128, one run | 1.2; 0.92 | 7.3; 6.0 |

The large read-ahead saved operations, partly because in a library of 160 videos a neighbor is read soon. Cold p99 was 99 to 108 ms in all six runs, on fast disks.
On 30 machines with 200 operations a second and the page cache dropped every 2 s, the change halved the bytes read, from 2.6 to 1.3 GB, and left cold p99 at 418 ms against 492 ms.
