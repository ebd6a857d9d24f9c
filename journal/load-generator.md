# The load generator

## Problem

The generator must be open loop, compare every byte, and send at least 30,000 small reads per second per core to up to 800 nodes.
If it stalls or collapses, the result blames the server.

All figures below are single 3 s runs of hot small reads against nginx on 4 other cores, on a 32-core AMD EPYC guest that was shared with other builds and benchmarks (load average 20 to 30).
"800 nodes" means 800 connection pools to that one nginx.

## Content without a copy

A library of 10 million videos cannot be kept by the generator, and hashing each response (SHA-256 runs at 1.2 GB/s here) would cost more than receiving it.
Each 8 KiB block is instead the XOR of two windows into two 128 KiB random pools, at hashed offsets.
Generating and comparing runs at 19.8 GB/s, or 0.4 µs for a mean small video. zstd with an 8 MiB window saves less than 0.1% of it.
A single window would need no XOR, but a large video would then repeat the pool and compress. That was not built.

## Collapse after a stall

The first design (commit 6b75f74) started one goroutine per request, which dialed if no connection was idle. It worked with spare cores and collapsed without:

| Design | 1 core, 30,000/s, 10 nodes | 1 core, 30,000/s, 800 nodes |
| --- | --- | --- |
| Dial per request | not run; 3 reads/s succeeded at 45,000/s | 3 reads/s succeeded |
| One dial at a time per node; no hedge after a late wake-up | 18,337/s, 2,821 false hedges | 5,441/s, 17,063 false hedges |
| Also: the dispatcher yields to the network poller every 32 requests per core | 29,969/s, p99 3.9 ms, 25 µs per read, no hedge | 29,995/s, p99 4.4 ms, 30 µs per read, no hedge |

The first profile had 72% of CPU time in `connect`. The guess that dialing was the root cause was wrong: serializing the dials only softened the collapse.
The Go scheduler polls the network when it has nothing else to run, and otherwise only every 10 ms. A dispatcher with a backlog therefore started thousands of requests before one response was read.
Those requests needed new connections, found their nodes silent, probed them and hedged, which grew the backlog.
Blocking on a pipe after each batch makes the dispatcher wait for the poller. The backlog then stays in the schedule, where it costs nothing and still counts as latency.
The yield was not measured without the serialized dials.

Past its capacity the generator now lags instead of collapsing: at 50,000/s on one core every read succeeded, with 557 ms of lag at p99, which the report flags.
Four cores sent 100,000/s at 28 to 30 µs per read. System calls take two thirds of that, so an epoll loop without goroutines could gain at most a third, and was not built.

## When a node has stopped responding

A hedge after 10 ms without a response would duplicate every cold read, which takes an 80 ms round trip.
Silence on all of a node's connections is not enough either: with 800 nodes, one instance sends each only about 25 requests per second.
So a request that is 10 ms old and finds its node silent sends one shared health probe, and hedges only if that stays unanswered for 10 ms.
The cost is at most about one probe per cold read on an otherwise idle node, and 20 ms for the first requests that meet a paused node. Later requests avoid it.

## Hot by rate, not by count

An instance sees only its share of the reads, so it cannot count a video's reads in a region. It uses the scheduled rate, which every instance derives from the common start time.
A test compares that with the reads actually drawn.

## Cost under a backlog

CPU time was first divided by the requests *scheduled* in the measured interval. In an overloaded real-size run most of them completed after the last CPU sample, and the bare sendfile server appeared to serve 93 and 201 GB per CPU-second; its one run without a backlog gave 3.9.
Cost now divides by the requests that *completed* between the samples, and the report warns when those are under 90% of the scheduled ones.

## 160,000 reads a second from 8 cores

On a loaded guest the generator fell 2.5 s behind at this rate. Allocation took 13% of its profile, nearly all of it in new spans, and timers 12%.
At its limit of 8,192 requests in flight it held 590 MB of buffers, and the first touch of a page is slow on such a guest.
Senders are now reused with their timers, the ID is encoded in place, and a small read holds 22 KiB instead of 72. The three were not measured apart.

| Hot small reads of 30 local nodes, idle guest, three alternating runs | Cores | Lag at p99, ms |
| --- | --- | --- |
| Before (d6aea96) | 6.5, 6.0, 5.8 | 23.3, 2.8, 2.1 |
| After (6490c90) | 5.3, 5.5, 5.1 | 1.8, 1.6, 1.8 |

## Connections before a step

A pool dials one connection at a time, so a step of the rate waited for dials. The generator now opens, per node, the mean number of requests in flight at the
peak rate plus four standard deviations. A pool reuses its newest connection, which would let the node close the spare ones after two minutes; the resulting error
would eject a healthy node. So every 64th request takes the oldest. Neither change was measured alone.

## The margin of the steady state

The demotion queue could grow by a tenth of the run's uploads, which for five minutes is more than its whole length. The margin is now a tenth of the queue, or the
replicas of one second's uploads if that is more. At real size the queue has a few videos, and went from 13 to 38 replicas in one run, so Poisson noise was allowed too, until [that was undone](bugs/tests/restored-demotion-tests.md).
