# An event loop for reads

This entry has the problem, the prototypes and the budget. [Sockets on event loops](sockets-on-loops.md) and [the fetch machine](fetch-machine.md) say what was built, and where that differs from the design.
The design's interfaces and its order of work are in this file at commit `ecc8f5a`. The packages now document their own.

## Problem

The small mix costs about 77 µs per read, and the target is 34. No function of ours has 1% of its profile, so there is nothing left to tune.
These are the shares of 26,500 `perf` samples, before the vote was removed, at 18,000 reads/s on three cores of a busy machine:

| Calls: sending and receiving | Viewers: the same | Schedulers and polling | Logic of misses and cold reads | Uploads and tiering | Other |
| --- | --- | --- | --- | --- | --- |
| 26% | 19% | 14% | 22% | 13% | 6% |

Ciphers, digests, checksums and decoding together are 4%.

## Experiments

`bench/floor` runs 30 bare loops on 8 cores of an AMD EPYC guest, with `GOMAXPROCS=1` and a poll every 5 ms. Each variant was a switch in a copy of it (`experiments/` in commit `3700ad1`), and ran three times for 2 s, in random order.
Figures are CPU µs per read at 80,000 reads/s. In this first series a cluster ran on the guest's other cores, and differences under 3 µs are noise.

| Question | Option | Runs | Decision |
| --- | --- | --- | --- |
| Which loop? Hits only, no wait between polls | A goroutine per connection | 74.5, 72.3, 71.3 | |
| | gnet 2.9.7 | 82.3, 82.1, 80.5 | No TLS |
| | nbio 1.6.8 | 81.0, 77.2, 81.4 | Its TLS is a fork of `crypto/tls` |
| | netpoll 0.7.2 | 85.8, 85.1, 85.3 | No TLS |
| | `x/sys/unix`, blocking in `epoll_wait` | 81.6, 79.2, 81.0 | |
| | `x/sys/unix`, parked in the Go runtime | 40.9, 37.7, 39.9 | **Chosen.** The libraries all block in `epoll_wait` |
| How to sleep between polls? | `time.Sleep` | 39.1, 36.1, 35.0 | While a job is outstanding |
| | The same, with the loop's epoll in the runtime's | 56.4, 50.9, 54.9 | Each request wakes a thread, hence the gate |
| | `nanosleep` as a normal system call | 41.3, 42.3, 41.1 | |
| | `nanosleep` as a raw one | 36.7, 31.0, 34.2 | **Chosen** |
| | With `GOMAXPROCS=8`: `time.Sleep`; raw | 42.4, 41.6, 40.1; 36.9, 34.8, 32.5 | |
| For how long? | 1 ms: hit p50 0.9 ms, cold p99 122 ms | 48.1, 48.6, 48.2 | Without a wait, hit p50 is 0.2 ms |
| | 2 ms: 1.6 and 127 | 42.8, 45.4, 45.1 | |
| | 5 ms: 3.4 and 143. The base of the rows below | 38.4, 38.2, 40.9 | **The maximum at first** |
| | 10 ms: 6.2 and 167 | 35.7, 34.3, 37.3 | |
| Who reads a cached file? | The loop, after `cachestat` has found the pages | 38.5, 38.0, 39.9 | It would need a second read path through the store |
| | A goroutine per read | 43.8, 40.7, 37.8 | **Chosen** |
| | One goroutine per turn | 40.0, 42.7, 37.6 | No gain, and one read can block the others |
| | The same, with `GOMAXPROCS=8` | 55.3, 48.5, 44.1 | Against 42.4, 41.6, 40.1: it wakes a thread, for 1 to 3% of a core per node |
| Fewer messages? | No batches of shard requests: cold p99 112 ms | 46.5, 44.4, 46.5 | Batches stay |
| | A connection per direction, as today, instead of per pair | 41.5, 40.3, 37.1 | Unchanged |
| | A miss prefers the primary that already has output | 38.5, 35.2, 37.5 | Not built |
| | That, and writing to peers in every second turn | 38.4, 39.4, 36.1 | Not built |

| Another experiment | Result |
| --- | --- |
| One process with 1, 2, 4 and 8 loops, hits from the product's shared cache, closed loop | 74 to 99, 155 to 172, 280 to 356 and 435 to 488 thousand a second. The generator had 8 cores, and may limit the last |
| 8 loops that share one histogram and one counter | 2 to 4% fewer |
| Small hits beside 700 MiB/s of encrypted responses, on 4 cores: in jobs; on the loop | p50 147 to 187 µs and p99 1.3 to 1.8 ms; p50 225 to 398 µs and p99 2.2 to 2.7 ms. Alone, 140 µs and 0.3 ms |
| `crypto/tls` with `EAGAIN` after every byte; during the handshake | All 100,000 bytes arrive; the error is permanent |
| Sealing and opening 128 B, 8.3 KB, 64 KiB and 256 KiB (one run, busy machine) | 0.8, 5.6, 47 and 150 µs, which sets `MaxInlineBytes` |
| Waking a parked loop and getting its answer: by a read deadline; by an `eventfd` | 0.9 µs; 3.5 µs |
| `RWF_NOWAIT` on ext4 (one run, busy machine): cached; uncached | p50 1.8 µs; p50 5 µs, p99 134 µs and at most 0.6 ms |

In the same series, a rebuild on the owner, which is the base above, cost 38.4, 38.2 and 40.9 µs per read. A candidate and then the rotation's resolver cost 36.4, 33.7 and 38.7, and the rotation alone 33.9, 34.0 and 34.6.
A second series had the guest to itself, on a noisy host. Runs with a star dropped over 0.05% of their requests.

| Variant | 80,000 reads/s | 184,000 reads/s, which is 23,000 per core |
| --- | --- | --- |
| Hits only | 36.2, 33.0, 38.4 | 28.1, 26.6, 26.4 |
| The owner rebuilds | 38.1, 34.1, 45.8 | 33.9, 30.2, 33.7 |
| The same, with batches of 55 ms | 38.2, 35.7, 38.2 | 32.5, 30.1, 35.5 |
| The rotation alone | 36.3, 33.6, 42.1 | 29.0, 29.4, 36.4 |
| A candidate, then the rotation: `floor`'s default, and the base of the rows below | 36.2, 34.4, 32.2 | 34.0, 28.6, 28.3 |
| TLS to viewers | 48.0, 44.6, 58.6 | |
| A raw sleep after a yield | 33.6, 32.4, 30.6 | 31.4, 26.5, 36.6 |
| That, every 10 ms | 31.6*, 30.1*, 37.3* | 26.4, 29.1, 31.2 |
| That, every 5 ms, with `SCHED_BATCH` | 31.1, 30.7*, 38.1 | 33.1*, 27.9, 30.9 |

**Wrong guesses.** A library's loop was expected to beat goroutines, and `time.Sleep` to be as cheap as a raw sleep. Both lose to the runtime's own wake-ups.
One worker per turn was designed, with a rule against head-of-line blocking, before it measured as no gain. Rebuilding on the owner was expected to save CPU time, because it saves a call.

## Rules

1. Each object belongs to one loop, and needs no lock. Other goroutines reach it only through `Post`.
2. Code on a loop never blocks. It touches no file, index or log handler, and takes only locks that nobody holds across I/O or a large copy.
3. One step on a loop processes at most `MaxInlineBytes`. The same function runs as a job above that, so size selects a goroutine and never a protocol.
4. A completion runs exactly once, on the loop that started the operation, and never inside the call that started or canceled it.
5. An object returns to its pool only when all its calls and jobs have completed. So no completion needs a generation number.

Three exceptions to the second and third rules remain. A loop can wait for a job that encrypts 256 KiB for the same connection.
A small insertion into the cache can commit a huge page, or evict a segment and copy up to 1.5 MiB. A finished flight answers all of its loop's waiters in one step.

## What was built

| Part | Package | Replaces |
| --- | --- | --- |
| Loops with tasks, timers, jobs and sockets | `platform/eventloop` | The wake-up coalescer |
| Calls from a loop, and handlers on one | `transport/rpc`, `transport/peer` | The goroutines of each connection |
| Hits and misses of small videos | `api/gateway` | The goroutine of each viewer |
| One state machine for gateways and resolvers | `datapath/fetch` | Four retry loops, four kinds of hedge, and `smallobject` |
| One type of flight table | `datapath/flight` | A flight's leader, and the loops around it |

The simulation runs the same loops, one to three per node, without sockets. Frames and method numbers are those of release 0.4.0, and new fields are appended, so nothing needs a format version.

**No file is read on a loop,** not even from the page cache. A read also takes the store's locks and may open a file or read the index, and `RWF_NOWAIT` submits I/O on a miss.
`ReadShards` and `ReadChunks` therefore keep their blocking code, with every guard of `localstore`, and run as jobs. Small cached records [were later moved to the loop](peer-side-of-reads.md#a-read-that-cannot-block).

## Single steps

These are alternating runs on 4 cores of a shared AMD EPYC guest.

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| `cache.Add` copies outside its lock | `BenchmarkRecordMissBesideLargeAdds`: the wait for that lock beside continuous insertions, µs | 1,022, 1,041, 1,017 | 1.7, 1.0, 1.5 |
| | `BenchmarkAdd/small`, µs | 0.83, 0.92, 0.99 | 1.03, 1.03, 1.22 |
| `ReadShards` as a job of the loop | `BenchmarkRead`: small cold read, CPU µs | 260, 218, 237, 282 | 302, 221, 242, 251 |
| | Real-size cold read, CPU ms | 18.8, 14.9, 17.5, 18.6 | 21.5, 18.2, 19.2, 18.0 |
| | Its goroutine switches | 161 to 165 | 265 to 269 |
| A long job sends its own response | Real-size cold read, CPU ms | 19.5, 17.0, 20.9 | 18.3, 17.3, 19.0 |
| | Its goroutine switches | 264 to 268 | 204 to 206 |

**Wrong guess:** that every response should return through its loop. A large one then needs a second job to encrypt it.

## Shorter batches at high rates

Small rebuilds waited up to 36 ms for their batch at every rate, although cold p99 is the first limit that a busy cluster misses. The interval now shrinks to 12 ms, as far as a batch still has about 24 rebuilds.
A limit on a batch's length was rejected by reading: the last batch of each period of the rotation would still wait for the whole interval, and so set the p99.

| 5,000 cold reads a second, on 4 overloaded cores | 36 ms | By the rate |
| --- | --- | --- |
| p50, ms | 120, 130, 129 | 110, 116, 122 |
| p99, ms | 182, 770, 762 | 211, 203, 270 |
| CPU µs per read | 471, 511, 528 | 473, 515, 525 |

## The owner does not rebuild

The design's last step let the owner of a small cold video rebuild it, which saves the call to a resolver. It was not built into the product, for two reasons.

In `bench/floor` it was no cheaper in either series above. A calculation shows why. A batch takes 14 calls whatever its size. Both rows assume an interval of 36 ms. The rotation puts a region's rebuilds into one batch, and ten owners would make ten.

| Calls per cold read, with 30 nodes and 5% cold reads | 88,000 reads/s | 184,000 reads/s |
| --- | --- | --- |
| A candidate, then the rotation's resolver | 2.3 | 2.1 |
| The owner alone | 3.7 | 2.3 |

The two meet at about 210,000 reads/s. A cell of more than 24 nodes per region has no batches and no rotation, and its first gateway rebuilds, so it has no such call to save.

An untried alternative sends an old small video straight to the rotation's resolver, which would learn of replicas from the owner's answer to its batch. That saves a call at every rate, but a promoted video would wait for a batch.

## Cold reads miss their targets

Two clusters of 30 nodes took turns under `coralreel bench --workload cold` for 10 s, and shared 4 cores of a busy guest with the generator. 83 to 94% of the reads rebuilt. The figures include polling and background work.

| | Release 0.4.0 | With the loop | Target |
| --- | --- | --- | --- |
| Small, at 3,000 a second: CPU µs per read | 805, 830, 662 | 612, 562, 509 | 0.36 times; it is 0.68 to 0.77 |
| Their p99, ms | 186, 344, 158 | 141, 141, 130 | |
| Real size, at 25 a second: MB per CPU-second | 194, 256, 247 | 185, 231, 250 | 1.45 times; it is 0.90 to 1.01 |

## Where the time goes now

These are shares of `perf` samples of the nodes and controllers, from one run each on 4 cores of a shared guest.

| | Small mix, overloaded at 45,000 reads/s | Real-size cold reads at 25 a second, after 70 s |
| --- | --- | --- |
| Kernel: sending to viewers | 17% | 7% |
| Kernel: sending to peers, and receiving | 15% | 14% |
| `crypto/tls` | 5% | 21% |
| Kernel: reading files | 2% | 8% |
| Digests and checksums | 2% | 7% |
| Polling, the Go scheduler and its monitor | 5% | 14% |
| Committing the cache's pages | Under 1% | 4% |

In the small mix the largest function of ours has 1.2%, and the larger ones are lookups in tables, which probably wait for memory.
**The loop does nothing for a real-size cold read,** whose cost is its bytes: release 0.4.0 has nearly the same profile. A gain of 1.45 times would take 31% of it, which is more than the cipher, the digests and the checksums together.

## The budget

This was calculated before anything was built. The figures for release 0.4.0 are from an Intel guest.

| Class | Per read | Release 0.4.0 | With the loop | Share, µs | Where the saving is |
| --- | --- | --- | --- | --- | --- |
| Hit | 0.877 | 28 µs | 20 µs | 17.5 | Two system calls, and no goroutine, timer or allocation |
| Miss | 0.074 | 125 | 85 | 6.3 | One hand-off, on the holder, and shared writes |
| Cold read | 0.049 | 440 | 160 | 7.8 | No vote, and no goroutine, context or channel at the resolver |
| Upload and demotion | 0.0023 | 9,000 | 2,200 | 5.1 | One coordinator per cell, and cheaper calls |
| Sum | | 77 | | 36.8 | |
| With polls every 10 ms while cores are short | | | | 34.1 | Half as many wake-ups |

**The floor does not support this budget on the EPYC guest.** A bare hit took 15 µs on the Intel guest with an earlier generator, but 33 to 38 µs here at 80,000 reads/s, and 26 to 28 at 184,000.
Hits alone cost as much as the mix, and less at a higher rate. So the cause is probably waking idle cores, the generator's included, and not the work; that is unverified.
Judge each step by its peak rate too. At 23,000 reads/s per core a read may take 43 µs, of which the floor takes about 29 and uploads 5.

**The candidate for the last step** is that longer interval. It saved 2.7 µs at the floor's median in the first series, 0.8 to 2.3 µs within the noise in the second, and [4% of the product](wake-ups.md), where it was rejected because cold reads had no margin.
Without the vote they have a small one: the floor's cold p99 is then 171 to 175 ms, but up to 199 at the higher rate. Its price is a hit p50 of 6 ms instead of 3 on busy cores, and only kilobyte videos gain.
A second candidate is the scheduling policy `SCHED_BATCH`. The floor took 35.9, 29.0 and 34.8 µs with it, but alternating halves of the product's nodes gained only 1 to 3%, on a busy machine.

## Our own TLS records are not shipped

A prototype left the handshake to `crypto/tls`, and sealed records with its own AES-GCM in VAES assembly: 6.1 to 7.7 GB/s against 2.6 to 3.1, on an Intel guest at release 0.4.0.

| Load | Change in CPU time |
| --- | --- |
| Real size, TLS to viewers | -38% ±4 |
| Real size, plain | -21% ±9 |
| Small mix | -4.2% ±1.6 |
| A real-size hit with our records and the standard cipher | -5% ±4 |

So the gain is the assembly, about 1.5 cores per machine at the planned load. Its price is cryptographic assembly, a constant-time key schedule, key updates and alerts that nobody else reviews or maintains,
and whose faults leak data without failing a test. The gain arrives without that if the standard library adopts VAES.
