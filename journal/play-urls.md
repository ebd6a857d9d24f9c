# Play URLs, summaries and redirects

**Problem.** A read that enters at a random node crosses a second one on every miss, and a viewer with one URL ends with that node. Players needed a ranked list of nodes per video.
A node monitors only the peers that it calls, so it could not tell which of 800 are dead, and no node knew which videos are popular in a region.

Unless a section says otherwise, measurements are of 30 nodes on 4 cores of an AMD EPYC guest. Its other cores ran builds and tests with a load average of 150 to 200, so single runs differ by a third.
No run was long enough for a steady state.

## Spreading health and popularity

| Design | Calls per node and second | Verdict |
| --- | --- | --- |
| Every node reports to a cell leader, and leaders to a root, each on its own timer | 2 or more | Not built. Four unsynchronized hops add up to 2 s before any leader fails |
| Flood each change | Depends on the faults | Not built. With 2% of the nodes down and a tenth slow, something always changes |
| Only while somebody asks for play URLs | 0 without them | Not built. The first request after a failure would get the dead node |
| **One root per region polls a tree, twice a second** | **2** | The answer of one round is delivered by the next, so the delay is two rounds and one timeout |

In a simulation of 2,400 nodes with 1,024 popular videos per region, a node handled 2.0 calls and 75 KB a second. That is 0.008 calls per read at the brief's 250 reads/s per node.
A steered read of a replica saves its call to the holder, and its heat report stays inside the cell.
An idle node takes 1.7, 2.1 and 2.5 ms of CPU time per second, against 1.3, 1.3 and 1.4 without summaries. They were 0.3% of the profile of the real-size mix.

Seconds until the last node left a failed one out of its play URLs, on real processes:

| Fault | Of the root, twice | Of another node | The same in other regions |
| --- | --- | --- | --- |
| `SIGKILL` | 0.06, 0.07 | 0.05 | 0.07 |
| `SIGSTOP` | 1.82, 1.66 | 0.94 | 1.15 to 1.82 |
| `SIGTERM` | 0.93, 0.99 | 0.77 | 0.80 to 0.97 |
| Stopped for 90 ms of each 100 | 2.04, 1.41 | 2.09; 3.13 in an earlier run | 1.19 to 2.98 |

The first row is that fast only because one cell's nodes all have connections to each other. A slow node needs two late answers, and so is at the limit of 2 s.

Wrong guesses:

- **That a fixed relay could judge its cell.** Nobody then times the relay, and in a region of one cell it is the root too. Relays rotate, and a delay counts only beyond the cell's median.
- **That the relays would notice a stalled root.** It starts a round only while it runs, so it answered each poll in time, and was avoided after 11 s, or not within 25. It now reports how late its timer was.
- **That a relay's own delay is 0.** That sample diluted the late ones, and 9 of 288 simulated slow nodes were not avoided within 2 s. A relay now has no sample, and a node that was late is no relay.
- A root with a slow network resigned, and then took over again first, because its own late polls had delayed its successors. It now waits.
- After another region's root failed, the second attempt could draw the same node, and the whole region then counted as unreachable.

A list of each node's top videos would lose a video once it is spread thinly, and the video would then return to its holder. So nodes and relays send unbiased samples instead.

## How far to spread

`BenchmarkFleet` is a simulation of one region of 800 nodes at 200,000 reads/s, with viewers of 50 videos each. The viral video has 30 MB and 67,000 further reads/s.
The figures are the busiest node's bytes over the mean, for two libraries.

| A video's largest share of a node's mean load | Mix | With a viral video |
| --- | --- | --- |
| A quarter | 2.21, 2.23 | 1.90, 1.76 |
| **1 / (1 + ln nodes), which is 13%** | 1.86, 2.01 | 1.54, 1.50 |
| The same with `viewer` | 1.43, 1.50 | 1.40, 1.37 |

Arcs overlap at random, and nothing moves load away from a node that is busy but still in time. A weight per node in the summary would, and was not built.

## Connections: always the holder, or home nodes

With home nodes, a viewer hashes to four evenly spaced points of the region's ring. A shared video is cached on a quarter of the ring, which contains one of them.
So it needs a quarter of the copies that one home node would. Commit `161fbecb` has the other design as `STEERING_EXPERIMENT=always-holder`, and a request without `viewer` still gets it.

| In the simulation of 800 nodes | New connections per read | Hot bytes that a node serves, and so caches |
| --- | --- | --- |
| Always the holder, with spreading | 0.96 | 0.12 to 0.18 GB |
| **Home nodes** | **0.35** | 1.6 to 1.8 GB |

**On real processes it gained nothing.** The capped feed ran over TLS at 1,200 reads/s in one region of 20 nodes, with 60 hot videos and new connections for each ten reads. The runs alternated, and filled the 4 cores.

| | Connections per view | CPU ms per read |
| --- | --- | --- |
| Always the holder | 10.7, 10.9, 11.1 | 3.17, 3.23, 3.52 with 4% failed |
| Home nodes | 10.6, 10.8, 10.9 | 3.22, 3.21, 3.26 |

The likely cause is the threshold, which counts load in whole views. A feed's request is about a seventh of one, so by estimate only two or three videos reached the 10 views a second that sharing needs.
The standard mix of small videos in a region of 10 nodes needed 0.49 to 0.51 connections per read when that threshold was 1, and 0.56 to 0.58 at 10. Ten uniform draws would need 0.65.
Home nodes stay because of the simulation, and because they cost nothing measurable where they gain nothing.

A handshake costs a busy node 0.5 ms, and a copy of a video about 18 ms. So a copy repays itself after about 40 reads, prefetches included: an estimate.
At the threshold of 0.1 views a second per node, that takes 6 minutes of whole views, or 35 s of a feed. A hot set that turns over faster would not gain from its last shared videos.

## Which nodes cache

A steered read enters at a preferred source, and with `http.redirect_reads` any other node redirects a large miss. So in both cases only the preferred sources cache, without any rule.
The question was whether the other nodes should also refuse to cache when reads are not steered. Commit `161fbecb` has both variants.

The real-size mix ran at 400 reads/s in one region, with caches of 256 MiB, for 20 s after 20 s on restarted nodes. It rebuilt 3.8 to 4.5% of its reads.

| GB per CPU-second | First run | Second run |
| --- | --- | --- |
| Unsteered, **every node caches** | 1.1, and 3% refused | 1.7 |
| Unsteered, only preferred sources and shared videos | 1.3 | 1.4 |
| Unsteered, the others on a second miss | 1.4 | 1.3 |
| Steered | 1.7 | 1.8 |

There were only two runs, and they establish no gain. The hot set of 24 videos also favors the variants, because most of it is shared. So the cache's admission is unchanged.

## The cost of a request for play URLs

| Share of the steered small mix, one profile each | |
| --- | --- |
| Through net/http's parser, `encoding/json` and a goroutine | 14.1%, without its part of scheduling and garbage collection |
| **On the event loop, with `fastjson` and a pooled buffer** | **7.0%**, of which 2.0 authenticate IDs and about 2.6 send the 5 KB |

Ten IDs take 8 µs alone, and allocate nothing. Private URLs took 136 µs, and take 70 since one token reuses its HMAC's state.

## Where the time goes

Each column is one `perf` profile of 8 s of a steered mix, and each stack counts in one row. The small mix had saturated its cores.

| Work | Real size, 1.7 GB per CPU-second | Real size, 1.1 | Small, 72 µs per read |
| --- | --- | --- | --- |
| Sending to viewers, nearly all in the kernel | 28.7% | 24.7% | 21.8% |
| Other work of HTTP | 2.0% | 2.6% | 14.1% |
| Play URLs | 0.3% | 0.4% | 6.9% |
| Summaries, with the count of each read | 0.3% | 0.5% | 0.7% |
| Messages between nodes, with TLS | 22.7% | 22.7% | 22.9% |
| Disk reads, fetch logic, decoding and digests | 11.4% | 11.6% | 11.2% |
| Filling the cache | 4.2% | 2.6% | 0.7% |
| Uploads, demotion and the store's writes | 16.7% | 19.3% | 9.3% |
| Heat | 0.5% | 0.5% | 2.3% |
| Polling and scheduling | 8.2% | 10.3% | 5.9% |
| Other | 5.0% | 4.8% | 4.2% |

**Both CPU targets were missed.**

- The real-size mix gave 1.7, 1.8 and 1.1 GB per CPU-second against 2.5, at rebuild shares of 3.8, 4.1 and 4.4%. The last run's reads had a mean of 4.7 MB instead of 6.7, and it made 27 demotions instead of 4 to 7.
  The sends alone would allow about 6 GB. Most of the rest belongs to cold reads and uploads, which steering cannot remove.
- The small mix took as much steered as unsteered: 72, 99 and 91 µs per read against 67, 99 and 89, and a target of 44. The first pair ran at 56,000 reads/s, and the others at 36,000.
  Most of its reads hit the cache at any node, so steering saves about what its requests cost. No steered run held the latency limits, and the generator lagged by 72 to 1,180 ms at p99 in them.

A viral video of about 3 MB rose at once to 300 reads/s, beside 100 of the mix. In that one run, hot p99 was 36 ms and the video's own 27 ms.
The busiest node served 1.56 times the mean of bytes over 20 s: 2.65 times in the first 4 s, before the summary had spread the video, and 1.3 to 1.6 afterwards.

## What remains

- The cold read's passes and the upload's, which are most of the gap to 2.5 GB per CPU-second. [A later entry](passes-per-byte.md) has their profiles, and makes sharing count prefetches.
- A small cold read asks the group's owner first, which is the entry node for only half of the videos.
- Each private URL, and each read of one, derives its keys again.
- The ranking ignores the latency that clients see, and a disk that is slow but not stalled.
- Caching variants with a hot set that exceeds one node's cache.
