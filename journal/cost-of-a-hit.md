# The cost of a hit

## Problem

With event loops the small mix still cost 58 to 61 µs per read, and failed at 140,000 reads/s. These are three runs of `fdc1667` and of `bench/floor` on 8 idle cores, in CPU µs per read. The product's runs had no failed node, and were too short to be steady.

| Load | 88,000 reads/s | A higher rate |
| --- | --- | --- |
| Floor, hits only | 19.1, 20.3, 18.7 | 18.8, 18.1, 18.2 at 184,000 |
| Product, hot videos only | 32.2, 33.0, 30.4, with caches still filling | 24.1, 24.8, 24.8 at 184,000 |
| Floor with misses and cold reads | 32.5, 33.4, 29.5 | 30.0, 31.0, 28.3 at 184,000 |
| Product, the mix | 59.1, 56.1, 60.6 | 58.7, 55.0, 59.6 at 120,000 |

So the mix fails at 140,000 because the cores are full: they were 99% busy in the two runs that failed, and 90% in the one that held.
A hit was 1.3 times its floor, and the rest of the mix over twice.

In a profile of hits, the kernel's send has 52%, most of it the client's TCP input and wake-up. The receive and the poll have 7%, heat 8%, and sleeping, yielding and the runtime's monitor thread 7%.
Our own functions show up where they first touch a connection, a cache entry or a table. Thirty processes move 2 GB/s through the processor's caches, so nothing survives from one poll to the next.

## Method

Each variant was a switch in shared memory (`experiments/` in commit `e8d7699`, with the replay of the cache). It applied to a random half of 30 nodes for a second, and then to the other half, five or six times. The nodes shared 4 cores of a busy guest. Intervals are about 95%.

| Switch | Hits at 75,000 reads/s | The mix at 40,000 to 45,000 | Kept |
| --- | --- | --- | --- |
| Load the state of a poll's connections in one loop | -2.2% ±1.5 | | Yes |
| Receive all requests before the first response | -2.8% ±2.4 | | Yes |
| Both, and load their cache entries in one loop | **-7.2% ±1.8** | -2.0% ±0.9 | Yes |
| Poll every 8 ms instead of 5 | -2.7% ±1.0 | -3.5% ±1.6 | No: it adds up to 3 ms to a hit, and to each hop of a cold read |
| Every 12 ms | -3.6% ±1.5 | -6.4% ±3.0, on all nodes at once | No |
| No poll of the runtime between turns | -2.4% ±2.4 | | No: a new connection would wait for the monitor thread, up to 20 ms |
| `sendfile` from 12 KiB on | +1.6% ±1.9 | +1.4% ±3.1, on all nodes at once | No |
| Each node on one fixed core | | +1.2% ±0.6 | No |
| `SCHED_BATCH` | | -2.6% ±3.0, on all nodes at once | No |

The loads are ordinary reads, because Go has no prefetch instruction. A short loop over many requests is enough for the processor to overlap them.

For these variants, half of the nodes ran another binary under the mix, and then the other half. The figures are three slices of 5 s.

| Variant | Change in CPU time, % | Kept |
| --- | --- | --- |
| Prefetching for the heat tables and the heat log (commit `d0bb2fa`) | +1.8, -1.2, -0.7 | No |
| Huge pages for a cache of 48 MiB, which larger ones have anyway | -1.0, +0.8, +2.2 | No |
| Huge pages for all of the binary's code, instead of three quarters | -0.2, +0.2, -0.3 | No |
| A yield before each turn's writes, and responses of up to 64 KiB on the loop | -1.7, +0.2, -0.1 | No |

**Wrong guesses.** Fixed cores were expected to keep a node's memory in the second-level cache, and `sendfile` to spare the other nodes' caches. Neither shows.

## The cache's two queues

A miss costs four small hits, or about fifteen real-size ones. One node's share of each load was replayed against the real cache, of 48 MiB. Real sizes were divided by eight. The figures are missed chunks in percent, of which 5 are cold reads.

| Simulated load | Probation has a tenth | It has 40% | **It adapts** | One queue | Ideal LRU | Unlimited cache |
| --- | --- | --- | --- | --- | --- | --- |
| Small mix, 88,000 reads/s | 12.3 | 13.2 | 11.6 | 11.7 | 11.6 | 10.5 |
| Small mix, 150,000 | 12.8 | 13.4 | 12.4 | 12.2 | 11.8 | 10.5 |
| Real-size mix, 600 | 11.7 | 13.5 | 11.0 | 11.0 | 11.1 | 10.7 |
| Real-size mix, 1,500 | 12.9 | 14.3 | 12.2 | 11.9 | 11.7 | 11.0 |
| Zipf over 50,000 small videos | 22.5 | 25.7 | 22.2 | 25.5 | 26.4 | 3.6 |
| Zipf, with 30% of reads on a stream of new videos | 36.9 | 39.9 | 36.5 | 42.9 | 44.2 | 22.1 |
| Real size, hot videos of four times the cache | 49.2 | 53.5 | 48.8 | 53.9 | 55.0 | 13.3 |

One queue is best for the standard mix, and loses up to six points on the other loads. So the two queues stay, and a miss moves capacity to the queue that has just evicted its chunk.
That removes 6 to 10% of the mix's misses that are not cold, and loses in no row. One or two hit counts instead of three gained nothing.
Keeping a segment only if 90% of it was read gained 0.1 points, for up to three times the copying.

## Large TLS transfers starved the loop

A large response runs on a goroutine, and with TLS a fast client never blocks it. Once such goroutines occupy every processor, only the runtime's monitor thread notices the loop's input, every 10 ms or more.
Before each later chunk, a TLS sender now asks the kernel whether a loop has input, and only then wakes that loop and yields.

One node served a cached 8.3 MB video to `wrk` at full speed, and one small read every few milliseconds. These are that read's latencies in ms, from alternating runs of 3 s on a busy guest.

| Cores; large transfers | Before: p50 | p99 | After: p50 | p99 | GB per CPU-second, before; after |
| --- | --- | --- | --- | --- | --- |
| 1; 8 | 3.1, 2.8, 4.1 | 33, 37, 41 | 0.44, 0.47, 0.48 | 5.5, 7.5, 5.3 | 1.6 to 2.1; 1.5 to 1.7 |
| 2; 8 | 2.3, 1.7 | 11, 15 | 0.37, 0.34 | 0.9, 1.2 | 1.4 to 1.5; 1.5 |
| 2; 64 | 1.2, 0.8, 1.0 | 71, 16, 45 | 0.46, 0.50, 0.62 | 9.1, 4.5, 11 | 1.3 to 1.4; 1.4 to 1.5 |
| 1; 8, without TLS | 0.9, 1.1, 0.8 | 7.3, 7.9, 3.9 | 0.68, 0.52, 0.34 | 5.9, 4.4, 2.2 | 8.1 to 9.5; 6.3 to 7.6 |

The last row gains little and loses a fifth of its throughput per core, so senders without TLS do not yield.
A wait for the runtime's poll, as the workers use it, was rejected by reading: beside one goroutine that never blocks, all senders together would get one chunk per 10 ms.

## The targets are missed

Three steady runs of `36a2512` at 128,000 reads/s, with a node killed, took 56.1, 56.0 and 52.8 µs per read, against a target of 34. The second missed its limits. The guest's cores waited for the host's for 68, 101 and 4 s in these runs.
The floor alone takes 28 to 33 µs, without uploads.

These are three alternating runs of nine nodes on a busy guest, with the median first. Hits had one core, a calibrated rate per system and 3 s. The mixes had two cores, 150 reads/s and 11 s.

| Load | This version | Release 0.4.0 | nginx |
| --- | --- | --- | --- |
| Small hit, CPU µs | 17.0 (13.9 to 18.7) | 20.6 (14.8 to 24.1), partly overloaded | 14.2 (12.4 to 15.1) |
| Its p50; p99, ms | 3.7; 17 | 5.1; 647 | 0.9; 6.8 |
| Real-size hit, GB per CPU-second | 7.1 (6.5 to 7.4) | 6.5 (6.4 to 7.1) | 4.4 (3.7 to 4.6) |
| The same with TLS | 1.62 (1.57 to 1.63) | 1.79 (1.58 to 1.82) | 0.93 (0.83 to 1.03) |
| Real-size mix, GB per CPU-second | 1.88 (1.75 to 2.41) | 3.45 (1.78 to 3.90) | |
| The same with TLS | 1.26 (1.07 to 1.54) | 1.30 (1.18 to 1.63) | |

No real-size gain shows. The plain mix may have regressed: its ranges overlap and a run has only about four uploads, but the cause of the difference is unknown.
