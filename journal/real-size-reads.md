# The cost of real-size misses and cold reads

**Problem.** Against release 0.4.0, a real-size cold read should give 1.45 times the bytes per CPU-second, and the real-size mix 1.3 times.
**Both targets are missed**, and none of the local changes below comes near them.

## Method

Two clusters of 30 nodes ran at the same time on the same 4 cores of an AMD EPYC guest, on tmpfs, with one processor per node. Other work kept the guest's load average between 65 and 185.
One client sent both clusters the same whole views: 30 cold ones a second, or 50 of pinned videos for misses. The caches were off.
A prototype was switched on in one cluster for 0.6 to 1.3 s at a time, and the clusters exchanged roles.
Identical clusters differed by up to 3% for cold reads and 6% for misses, and single intervals of misses were off by up to a third. So **a change of CPU time below about 3% for cold reads, or 10% for misses, is not established**.

| MB per CPU-second | Release 0.4.0 | Now | Ratio in each run | Target |
| --- | --- | --- | --- | --- |
| Cold reads, runs of 4 s | 306 | 324 | 1.00, 1.05, 1.08, 1.11 | 1.45 |
| Misses, runs of 3 s | 467 | 472 | 0.99, 1.01, 1.04 | |
| The mix at 200 reads/s, with 6 hot videos and caches of 96 MiB, runs of 12 s | 1,100; 1,300; 1,400 | 1,200; 1,300; 1,300 | About 1 | 1.3 |

"Now" also had the change for the monitor thread, which was not kept. Each mix had its own `coralreel bench`, which compared every byte. The other client checked only the status.

## Where the time goes

The first gateway of a cold view is its resolver, so a rebuilt byte takes one hop between nodes, like that of a miss. It is passed over 16 times.
These are the shares of one profile each. Profiling added a sixth to the CPU time, which probably inflates the last two rows.

| | Passes | Cold read | Miss |
| --- | --- | --- | --- |
| The holder reads its file | 1 | 9% | 11% |
| It checks each block, and moves it over the checksums | 2 | 3% | 3% |
| AES-GCM | 2 | 14% | 18% |
| Copies into the record, the batch, the input of `crypto/tls` and the message | 4 | 7% | 6% |
| The kernel zeroes socket pages, sends and receives | 3 | 14% | 14% |
| Decoding, which a miss lacks | 1 | 2% | |
| The digest | 1 | 5% | 9% |
| The kernel zeroes pages and sends to the viewer | 2 | 8% | 10% |
| The Go scheduler, its monitor thread and the polls | | 16% | 14% |
| Everything else, with background work | | 22% | 15% |

| Per view, before the changes | Cold read | Miss |
| --- | --- | --- |
| Writes to peers, with pings and background calls | 83 to 105 | 45 to 48 |
| Reads from peers | 108 to 138 | 53 to 57 |
| Writes to the viewer, of 256 KiB each | 31 | 32 |
| `epoll_pwait` | 353 to 427 | 284 to 293 |
| All system calls | 830 to 990 | 620 to 650 |
| Context switches | 156 to 177 | 124 to 126 |

Release 0.4.0 makes 263 context switches per cold view. The event loop removed a third of them, which gained only the 6% above.

## Options

Figures are changes of CPU time. Those marked with an asterisk are from a run with caches of 32 MiB, without its first round, which demotions may have disturbed.

| Change, alone | Cold read | Miss | Decision |
| --- | --- | --- | --- |
| A long handler ends without waking its loop | -2%, and 16% fewer `epoll_pwait`; +1%* | -2% | **Kept.** It removes a completion that did nothing |
| The gateway fetches 4 MiB instead of 1, with the same read-ahead | -6%, and -2% in one run of 8 s | +5% | No. A hedge would repeat, and a stream hold, four times as much |
| The resolver fetches 8 MiB instead of 4 | +7%; -1%* | | No. A switch makes the pools allocate other sizes, so this method is biased against it |
| A loop receives large messages itself | +1% | -2% | No. It would delay small reads |
| `SO_RCVLOWAT` until the end of a large message | +2%* | 0% | No. It would also hide the progress of a slow link |
| A loop's first read uses the large buffer | +2%* | | No |
| `TCP_NOTSENT_LOWAT` of 2 MiB between nodes | 0%* | +1% | No |
| A handler writes its whole response, and not one batch | | -2% | No. With one processor, small reads would wait for it |
| A batch starts in a large buffer, and never grows | -1%* | 0% | No |
| Raw reads of a replica's own file | | -1% | No. On a disk, its read-ahead could block the processor |
| A response wakes the monitor thread after 32 raw calls instead of 8, and sets socket options by raw calls | With the first row: 0% in two clusters, and 6 to 8% fewer context switches | The same: -1% and +1% | No |
| No pings that watch the links between regions | -5% | | Only a bound. They detect a cut link, and busy nodes send none |

With four processors per node, the first and the fourth row gave -1% for cold reads, and 0% and +6% for misses.

**Wrong guess:** that the hand-offs between loops and jobs were a large cost, because the scheduler's share is large. Removing any one of them changed the counts, and hardly the time.
The probable cost is the wake-up of an idle process for each message, on cold processor caches, which no change inside that process avoids.

## Larger designs

A cold read must lose another 27% of its CPU time. These are estimates from the shares above, and none was built.

| Design | Cold read | Miss | Price |
| --- | --- | --- | --- |
| AES-GCM with VAES, at the [measured](event-loop.md#our-own-tls-records-are-not-shipped) 2.4 times the speed | -8% | -10% | Waits for the standard library |
| Kernel TLS between nodes, if its cipher uses VAES. It includes the first row, and removes the four copies | -15% | -16% | Keys must leave `crypto/tls`, and key updates and alerts become ours. Not tested on any kernel |
| With kernel TLS, holders use `sendfile`, and the receiver checks the blocks | A further -6% | -8% | A new message format. A holder learns of its corrupt record only from a report |
| One call per holder and view, whose shards follow the resolver's credits | -5 to -10% | | New flow control and hedges. Each credit still wakes the holder, and the 8 MiB row above does not support this estimate |
| The holder sends to the viewer | | About -45% | It exists as [routing by video](route-by-video.md), which the standard mix forbids |

So the target for cold reads needs the second, third and fourth design together. Two thirds of the mix's profile are outside the sends to viewers, so kernel TLS with `sendfile` would give the mix about 1.2 times.

## The profile of the mix

These are the shares of 16,613 `perf` samples of one run of `bench/mix.sh` at 600 reads/s, with 300 cold videos. It served 1.2 GB per CPU-second on a busy host.

| Work | Share |
| --- | --- |
| `sendfile` to viewers, with the receiver's TCP input on loopback | 15% |
| Copying sends to viewers, of misses and of chunks that were seldom sent | 10% |
| TCP between nodes | 12% |
| AES-GCM between nodes; the rest of `crypto/tls` | 9%; 5% |
| Writes to tmpfs, three quarters of which zero new pages; unlinking | 8%; 1% |
| File reads and checksums | 6% |
| Digests; Reed-Solomon | 6%; 1% |
| The cache: new huge pages, and the copy | 3% |
| Schedulers and polls | 7% |
| Everything else | 17% |

**No local change was made for it.** The first eight rows, 76%, are passes over the bytes that the design needs. So removing all else would give 1.3 times, which is the floor without routing, kernel TLS or a faster cipher.
Sharing pages sooner would trade the second row for the cache's row, and [that threshold](real-size.md) has been measured before.

**The TLS hit** had seemed [10% slower](cost-of-a-hit.md#the-targets-are-missed) than in 0.4.0. The ratios of the medians in three more alternating series were 1.02 (six runs each), 0.87 and 0.93 (three each), and the ranges overlapped in all.
The suspects were the yield to starved loops and the pacer's probes, and that was a wrong guess: in one profile of each build, the yield's `do_sys_poll` had 0.06%, and no function's share had grown by more than 0.6 points.
AES-GCM takes 36%, the kernel's zeroing of socket pages 16%, copies in user space 11% and the kernel's copy 5%. A loss of up to a tenth is neither explained nor excluded.

## The pacing of a single upload

The median upload of the mix took 300 to 400 ms, against 200 in 0.4.0. In that same run each upload drew one of three rules, and logged its waits for the pacer after the warm-up.

| The upload is paced | Uploads | Median wait | Uploads that waited |
| --- | --- | --- | --- |
| Always, from 24 MiB/s and with a target delay of 2 ms | 40 | 135 ms | 40 |
| **Chosen:** above a scheduling delay of 6 ms | 33 | 0 | 8 |
| Above 10 ms | 30 | 0 | 1 |

The last row would let an upload outrank views in progress, whose target is 6 ms. The exemption applies only to a node's sole upload, so that many at once still start slowly.
With nine nodes on two cores and 200 reads/s of ten videos, three alternating runs gave:

| Concurrent uploads | Upload p50 before; after, ms | Read p99 before; after, ms |
| --- | --- | --- |
| 6 | 549 to 827; 340 to 377 | 16 to 20; 17 to 25 |
| 40 | 1,983 to 4,096; 2,556 to 3,473 | 29 to 113; 31 to 43 |

Afterwards the median upload of the mix took 199, 182 and 195 ms in three runs. The slowest took 1.2 to 1.4 s, against 0.5 s in 0.3.0, probably because it was still paced.

## Beside 0.4.0 and other systems

These are the runs of `go run ./bench` at `dda961db` that the manual summarizes, in their order. Three rows ran at a time, on separate cores of one guest, whose cores waited for the host's for 1,608 s and ran for 8,759 s.
That was a mistake: it saved time, and made the absolute figures low and noisy.

| Row | This version | 0.4.0 | nginx | SeaweedFS | MinIO |
| --- | --- | --- | --- | --- | --- |
| `hot-small`, µs | 54, 54, 50 | 56, 68, 66 | 29, 29, 30 | 185, 181, 174 | 520, 473, 456 |
| `hot-real`, GB per CPU-second | 2.6, 4.1, 5.5 | 4.3, 4.9, 5.5 | 2.7, 3.0, 2.3 | 1.4, 1.5, 1.1 | 0.95, 0.92, 0.81 |
| `hot-tls` | 1.26, 1.36, 1.15 | 1.29, 1.37, 1.36 | 0.64, 0.66, 0.63 | 0.66, 0.58, 0.69 | 0.55, 0.51, 0.56 |
| `mix-real` | 0.54, 0.87, 1.05 | 0.86, 0.95, 1.07 | | 1.29, 1.39, 1.10 | |
| The same, routed | 1.19, 1.73, 2.13 | | | | |
| `mix-tls` | 0.49, 0.55, 0.61 | 0.51, 0.52, 0.67 | | 0.52, 0.53, 0.52 | |
| `cold-real` | 0.206, 0.210, 0.238 | 0.183, 0.182, 0.238 | | 0.273, 0.188, 0.172 | |
| `cold-small`, µs | 533, 643, 669 | 1,112, 1,077, 1,135 | | 176, 164, 159 | |
| `upload`, µs | 4,190, 4,043, 4,258 | 5,164, 4,752, 4,601 | | 257, 158, 219 | 1,452, 1,445, 1,360 |

The medians give 0.92 times 0.4.0 for the mix against a target of 1.3, 1.8 routed against 2.2, 1.06 with TLS against 1.1, and 1.15 for cold reads against 1.45.

The first run of each unrouted mix failed 8 to 14% of its reads. Twelve nodes on two contended cores showed the same, in one run each: at 260 reads/s and 1.79 cores, admission refused 295 of 3,362 requests, while 0.4.0 took 1.66 cores and failed none, at a hot p99 of 152 ms.
At 170 reads/s and 1.26 cores it refused 67, and 0.4.0 failed 5. The backlog of large views was a wrong guess for the cause: with a `backlogWaitTime` of 2 s, two runs at 220 reads/s refused 276 and 107, against 252 and 15.

`BenchmarkUploadAndDemotion` exceeded its budgets of 950 and 16,000 allocations per video in two runs on busy machines: 1,093 to 1,114 for small videos, and 17,998 to 18,263 at real size. So did 0.4.0 in one, with 1,160 and 16,743.

## Real-size hits, with both releases running at once

Alternating runs on a busy host left it open whether hits had become slower than in 0.4.0. So two clusters of nine nodes each served 100 hits a second at the same time, on the same four cores.
In four runs of 12 s, this version gave 4.7, 4.7, 5.1 and 5.0 GB per CPU-second, and 0.4.0 gave 4.8, 5.2, 5.4 and 5.3. **Hits cost about 6% more at that load.** The cause was not isolated.
