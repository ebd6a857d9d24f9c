# The cost of a small read

This is the read path of release 0.1.0. [one-data-path](one-data-path.md) replaced its relay, ticks and turns, and removed its huge pages
and most of the changes that were within the noise.

## Problem

The main figure is verified reads per second per core on the standard mix. A hot read is one system call each way. A
cold read is a request to the owner, 8 to local holders, 1 to a relay and 5 from it. At first the 5% of cold reads cost
more than all hot ones: 1,500 µs each.

Unless noted, figures are single runs of 30 nodes pinned to 4 cores of a **shared virtual machine**, where the same run
varied by up to 2x. CPU per read also falls as utilization rises, so only runs at one rate compare.

## Roofline

| Path | Unavoidable work | Floor on this machine |
| --- | --- | --- |
| Hot | One receive, one send of 8 KB, a MAC, a map lookup | 15 µs in one saturated process; 32 µs across 30 that each wake per request |
| Miss on a replica | Two messages, one read, two hashes | about 100 µs |
| Cold | 15 lookups and reads, a decode, two hashes, at least 6 messages | about 400 µs |

The mix has about 5% of each kind of miss, so its floor is 45 to 60 µs. Go code that takes 2 µs in a loop took 18 µs
here: 30 processes evict each other's cache lines, so a message costs about 40 µs however little it holds.

## What was tried

| Change | Alone | Kept |
| --- | --- | --- |
| `GOMAXPROCS=1` for nodes that share cores | 150 to 93 µs per call; see [transport](transport.md) | yes |
| Delay requests by a fraction of the round trip | Nothing. Each peer's estimate differed, so the ticks never coincided, and the shortest delay flushed all others | |
| Ticks of powers of two, a deadline per connection, no delay for responses, cached reads as raw system calls (`7039c66`) | Cold at 2,500/s: 1,567 to 1,393 µs with the first row, on a quiet machine, medians of 3 | yes |
| One relay per region and turn, with one message per holder and tick | At 1,500/s: 1,888 to 1,710 µs. Still 13.5 writes per read | yes |
| No ping while a video that the gateway has not seen is fetched | 13.5 to 12 writes; 1,710 to 1,661 µs | yes |
| Ticks of 32 ms instead of 4 | 12 to 7 writes; 1,661 to 1,395 µs, and 970 µs at 3,000/s; p99 from 102 to 126 ms | as the upper end of an adaptive tick |
| Turns of 64 ms instead of 1 s | At 4,000/s: from 13% failures to none, at 781 µs. The relay had needed more than its fair share of a core | yes |
| Timer slack of 1 ms | Mix at 18,000/s: 207, 221, 209 to 194, 182, 176 µs | yes; 3 ms gained no more |
| `SCHED_BATCH` | 175, 167, 197 µs, with worse tails | no |
| Huge pages for the heap | Nothing measurable, though only part of the nodes' heaps collapsed | later: see below |
| Checkpoints at random times, and rarely while busy | The mix failed at 22,000/s with the cores 65% busy; a profile over time showed all nodes checkpointing together. Afterwards 34,000/s held in 2 of 3 runs | yes |

Allocation seemed a wrong guess: the mix allocates 10 KB per read, and the collector takes 3%. A later profile showed another 8% in
the allocator itself, which touches cold memory.

## Overload

A step of load onto empty caches put the cluster into a state that it did not leave: 61 rebuilds in 8 s with the cores
full. Slow pongs made peers suspect, which started hedges and failovers, which made pongs slower.

- The failure detector now discounts the delay that all peers show, and hedge delays follow the holders' latency. The
  next run at that rate had no failure, though the machine was quieter too.
- Uploads that timed out cost six writes and then their tombstones. They now pass the same adaptive limit as rebuilds.
- A backlog of demotions raised hot p99 to 330 ms. Background batches now wait while short sleeps return late.
  The first pacer guaranteed 96 videos per node every 4 s, which was still a third of the cores; it now guarantees one
  batch per 20,000 reads. The run after that change held, but its backlog was small.
- Demotion scans aligned on the wall clock were meant to share fsyncs. They made a burst of 40% CPU for a second. A batch
  costs about 160 messages whatever its size, so batches are now spaced and unaligned.

A flood of 9,000 cold reads a second, three times what the cores serve, beside 4,000 hot reads:

| | Hot p99 | Cold served per second | Failed reads of videos with replicas |
| --- | --- | --- | --- |
| Owners shed, with a short queue | 35 ms | 2,516 of a capacity of 2,986 | 0 |
| Gateways also throttle first reads of old videos (`5036240`) | 29 ms | 3,082 | 141 |

The throttle was removed: a gateway cannot tell a cold video from a rarely watched replicated one.

## Turns

Even on saturated cores there were 1.3 context switches per read, so the run queue did not batch requests as expected. A miss to
main memory takes 240 to 330 ns on this machine, and the profile was flat: map lookups, the allocator, parking a goroutine.

So a node with one processor now sleeps on purpose between turns, in a raw system call that keeps that processor. The interval rises
while the kernel reports that the node waits for a core, and returns to zero otherwise, so that a closed loop is not throttled.

| Fixed interval, on an idle guest with 4 cores, single runs | None | 3 ms | 7 ms |
| --- | --- | --- | --- |
| Mix at 40,000/s: CPU per read | 91 µs | 78 µs | |
| Its hot and cold p99 | 27 and 199 ms | 9.5 and 158 ms | |
| Hot reads at 60,000/s; the first run still filled its caches | 54 µs | 34 µs | 34 µs |

With the adaptive interval at 48,000/s, a limit of 7 ms cost about 4% less than one of 4 ms, and added 13 ms to cold p99. It is 5 ms.

The other changes are each smaller than the noise between runs. Their gains are shares of a profile before and after, on the shared machine.

| Change | Share of the mix | Kept |
| --- | --- | --- |
| No failing receive between requests; `TCP_INQ` tells whether input or an end of stream remains | 2% | yes |
| Reads append to a log of heat, which is merged in batches | 1.2% | yes |
| A chained cache index instead of Go maps | 0.7% | yes |
| The cached `Date` field no longer alternates between slow and fast requests | 0.5% | yes |
| One context for the fetches of 125 ms | 1% | yes |
| `/healthz` on the fast parser | 2% near the peak, where load balancers probe most | yes |
| A cache segment's pages are committed at once | 1% while caches fill | yes |
| Small responses are encoded into a borrowed buffer | 0.6% | yes |
| No shrinking of stacks in local clusters | 2% | yes |
| Huge pages for the heap | User time fell from 4.15 to 3.55 times that of the HTTP send: 8% | yes, once a node is busy. From the start, their faults seemed to slow the first real-size reads. |
| One remote relay per owner, and 4 ms of delay for its requests | 2%, within the noise | yes |
| Relay turns of 32 ms instead of 64 | Nothing | no |
| Profile-guided optimization | Not distinguishable in two noisy runs, and every build would compile its dependencies twice | no |

Considered and not built: the local relay forwards to the remote one (2% by counting messages, for two more hops), and gateways ask the
relay directly (a third of a rebuild, but a viral video would be rebuilt once per turn).

Two limits then hid the gain:

- **Admission shed too early.** One slow rebuild per round trip decreased the limit. At 100,000 reads/s, 3.6% of cold reads failed while
  hot p99 was 10 ms. The limit now falls only when a quarter of them are slow, and that rate held in 3 of 3 runs. Hot p99 in a flood was 59 ms before and 39 after, in one noisy run each.
- **A paused node failed the cold limit in its region.** Owners counted on a suspect holder for 300 ms, and then needed a second round trip. With
  a remote cell requested in its place, that region's cold p99 fell from 225, 223 and 221 ms to under 166 and 158. The host stalled a third run.

## What remains

The mix costs 60 µs per read: 24 for the HTTP exchange, 25 for rebuilds, and the rest for misses on recent uploads, writes and heat.
On 4 cores, runs near the peak are in one of two states, about 63 µs with short tails or 75 to 80 µs with long ones. Whether the host or
the load generator's hedges sustain the second was not established.
