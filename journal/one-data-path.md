# One read path for every size

## Problem

Release 0.1.0 had five mechanisms that shared a message's cost under load: a relay, a tick batcher, an upload collector, delayed frames and
wake-up turns. All were tuned for 8 KB videos on 30 processes that share 8 cores, and some worked only at `GOMAXPROCS=1`. One type ran four read
algorithms, and a collapse of the heap to huge pages stalled a node just when its load rose.

## Design

| Question | Answer | Where |
| --- | --- | --- |
| Who serves a miss? | A candidate answers from its disk, or names the resolver. | `read`, `chunkfetch` |
| Who rebuilds? | For a large video, the first gateway that asked, if it is in the video's cell. For a small one, a node that changes every 64 ms, so that its shard reads share messages. | `rebuild`, `smallobject` |
| How do messages share a cost? | A batcher sends a holder one message per 0.45 round trips. A coalescer polls the sockets at an interval while the process waits for cores and has many requests. | `smallobject/batcher.go`, `scheduling/coalesce.go` |
| What is estimated? | The scheduling delay of the process, and each peer's latency and throughput. | `scheduling`, `health` |

The handler of `GatherShards` remains for the rolling upgrade from 0.1.0. No stored format changed for this work.

## Method

30 nodes on 8 pinned cores of an idle 32-core machine, with a half-life of 2 s. Two clusters ran at once on separate cores, so a pair of figures shares
the machine's noise. Small: 80,000 reads/s, at which 100 µs per read is saturation. Each figure is one run.

## The standard mix

| Build and load | 0.1.0 | This design |
| --- | --- | --- |
| `7f7e34b`, small, tmpfs, µs per read | 72.0, 74.5, 76.0 | 80.6, 78.6, 83.5 |
| `7f7e34b`, small, `GOMAXPROCS=4`, 50,000 reads/s | 133, 130, 135 | 85, 82, 84 |
| `7f7e34b`, real size, 400 reads/s, ms per read | 7.5, 6.9, 9.9 | 8.2, 8.3, 7.5 |
| `6db94e9`, small, tmpfs, 70,000 reads/s, library prepared in place | 75.2, 77.4, 69.6 | 78.9, 81.1, 70.3 |
| `879f41d`, the same at 110,000 reads/s | 66.5, no failure | Saturated: 26,000 hot and 50,000 cold reads failed |

**At 70,000 reads/s the mix costs 1 to 5% more, but the peak rate is lower than in 0.1.0, so the target of 5% is missed there.** The real size is within the noise.
Under overload, queued cold reads appear to use up the generator's requests in flight. Refusing behind a standing queue cut the failed hot reads from
146,000 to 18,000 in one pair. It does not remove them. Single runs at 60,000 reads/s on a slower, shared machine, from copied directories:

| Queue of new reads | Failed hot reads | Note |
| --- | --- | --- |
| At least 8 MiB | 134,000 | Demotion had nearly stopped, for an unknown reason |
| At least 1 MiB | 0 | Demotion had nearly stopped here too. Not kept: a short queue refuses a burst of 128 readers |
| 8 MiB until the front has waited 500 ms (kept) | 24,000 and 87,000 | Demotion ran, so these runs had more work |

With the kept rule, `step` on 30 local nodes had a worst hot p99 of 2.0 ms at the small size and 23 ms at the real size, and no failure (one run each).

Do not benchmark a copy of a cluster's directories: a node detects the copy and catches up. Four such runs at 80,000 reads/s gave 81.2 to 110.4 µs,
three of them saturated, against 73.9 to 85.3 for 0.1.0. The direct pairs below were on copies too.

Profiles attribute about 3% to erasing released replicas in place (on a disk), and the rest to the loss of huge pages (8% of user time), one more
call per small cold read, the disk monitor and the timers of the peers' health checks.

## Optimizations within the noise

0.1.0 had a read loop with `TCP_INQ`, a log of heat, a hash table of the cache's own, index prefetching and zeros ahead of the log, each worth 2% or less.

| Small, µs per read | Runs |
| --- | --- |
| tmpfs, with all five; without; without, but with the heap's ballast | 85.6, 77.5, 79.5; 81.7, 77.9, 89.9; 80.8, 74.7, 89.4 |
| On a disk, over a paired 0.1.0, without all five | +23%, +22%, +36%, +34% |
| The same, with the first three | +21%, +15%, +17%, +6% |
| tmpfs, paired directly: without; with the first three | 95.2; 85.6. A second pair saturated on both sides. |

The first three stay, and the other two are deleted. The runs on a disk began from a library of 0.1.0 and were not steady, so they only compare the variants.
The three were not measured at the real size, where their cost per request is negligible. The ballast stays: collection fell from 4% to 1.3% of a profile.

## Wrong guesses

- **A goroutine per fetch is free.** Stack growth was 4.9% of a profile. `workers` reuses goroutines.
- **Coalescing suits any process that waits for cores.** At the real size it raised the hot median from 0.8 to 3.1 ms. It now needs a high request rate too.
- **A longer poll interval saves more.** 7 ms measured as no gain.
- **The upload collector matters.** Without it a load of only small uploads costs 39% more, and the mix costs the same.
