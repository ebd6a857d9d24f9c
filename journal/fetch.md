# One fetch, on the request's goroutine

## Problem

In release 0.2.0 a miss passed a stream, a flight, a worker and a call, each with a context, a timer and a channel. Replicas and shards were hedged by two
different rules. The gateway read ahead, so a view in slices got no read-ahead, and each slice could be refused. Hot and cold reads waited for the same memory.

## Design

| Question | Answer | Where |
| --- | --- | --- |
| Whom to ask, and when to hedge? | One pure plan, which collects distinct parts: 1 for a replica, 15 for a rebuild. Replies and one timer per node drive it | `chunkfetch/plan.go` |
| Who runs a fetch? | The first request that needs it. If that is canceled, the next one starts again, so a flight needs no context | `chunkfetch/flight.go` |
| Who reads ahead? | The resolver. The gateway fetches 1 MiB at a time, so a whole read and a sliced view are the same thing to it | `rebuild/readahead.go` |
| Who can be refused? | Only the start of a view, judged from its range alone | `read/stream.go` |
| Where is CPU overload shed? | At a gateway that waits for cores, after one lookup, by the latency of those lookups | `admission/shedder.go` |
| Who hashes a replica? | Only the gateway. After a mismatch it has the holder check | `chunkfetch/call.go` |

## Measurements

The guests were shared, and lost up to 45% of their time to other work, so only figures side by side compare. "Now" includes the pooled buffers of the transport and the store.
The changes were not timed one by one.

Two clusters of 30 local nodes at once, each on 4 pinned cores, with `cache.memory_bytes=0`, and `coralreel bench --workload hot` or `cold`. The first runs after the preparation are left out:
at the small size this code shed 362 reads there and 0.2.0 none, and on another guest 1,123 against 4,046.

| Class | 0.2.0 | Now | Target |
| --- | --- | --- | --- |
| Small miss at 12,000/s, µs | 280, 286, 276 | 234, 239, 237 | 0.47 times: **missed** |
| Small cold read at 3,000/s, µs | 995, 997, 925 | 879, 886, 953 | 0.5 times: **missed** |
| Real-size miss at 100/s, MB per CPU-second | 140, 137, 147, saturated | 249, 271, 247 | 1.8 times: about met. A single pair on another guest gave 189 and 256 |
| Real-size cold read at 25/s, MB per CPU-second | 90, 89, 98, 102 | 122, 107, 121, 132 | 2 times: **missed**. One pair on 48 machines gave 86 and 111 |

System calls are about 40% of a small miss or cold read, and the rest is flat. A miss is one call more than a hit, and a cold read 2.3, so only fewer calls would halve them.

`go test ./internal/datapath -run '^$' -bench Read -cpu 1` counts all nodes' work, without HTTP. Its test holds the first three columns to budgets.

| Per read | Calls | Allocations | Allocated bytes | Reads and writes | Goroutine switches | Kernel copies per byte |
| --- | --- | --- | --- | --- | --- | --- |
| Small miss | 1 | 25 | 2,100 | 5 | 4 | 3.1 |
| Small cold read | 2.3 | 73 | 17,000 | 18 | 13 | 5.3 |
| Real-size miss | 9 | 684 | 48,000 | 189 | 101 | 3.0 |
| Real-size cold read | 40 | 1,129 | 72,000 | 220 | 149 | 3.0 |

| Scenario | Result |
| --- | --- |
| A cold 45 MB video in slices through rotating gateways, against one request | Simulation: 484 against 475 ms, and the same bytes. Processes: 1.5 to 1.8 times the time, and the same bytes |
| 200 sliced cold views on one full link | Two runs: 153 and 146 complete, the others refused, none truncated |
| One disk of 200 ms, no cache | Hot p99 6.8, 4.8 and 4.2 ms; at most 31 ms |
| A cold overload after prefetches; 600 players resume | Hot p99 22 and 29 ms on reserved cores; 178 and 214 ms on shared ones, whose quiet p99 was 60 ms. No read failed |
| 12 cold videos over 2 Mbit/s | All within 51 s. Before partial TLS records counted as progress, 7 had no byte after 200 s |

| Small mix beyond its capacity, single runs | Failed hot reads | Hot p99 |
| --- | --- | --- |
| 80,000/s on 8 slow cores: without; with the shedder | 26; 4 | 91; 46 ms |
| 100,000/s: without; with | 28,314; 469 | over 1% failed; 172 ms |
| `--workload overload` on 4 cores, 35,000 to 42,000/s. Popular videos are exempt, and windows no longer queue small rebuilds | 0 of 2,955,060 | 40 to 221 ms per window; 13 to 786 ms at the base rate |
| The same at 36,700 to 44,000/s, with a mean read a third larger. The shedder also needs a scheduling delay | 78,104, as the generator reached its limit of requests in flight | Over 1% failed; up to 1.1 s at the base rate |

Both base rates were above that guest's peak, so **the target for 120% of the peak is not shown**. Shedding frees only the cold reads' share of the CPU.
In one pair of runs, a target of 16 ms with a proportional term shed up to twice as many reads as 22 ms without it, for a similar hot p99. It is now 20 ms.

## Considered and not built

- **Refusing or rebuilding without asking a candidate.** Age does not show that a video is cold. A video at the threshold of hot, 20 reads in 10 s over ten gateways,
  is new to a given gateway with probability e^-2 = 13% (arithmetic), so hot reads would be refused. Each gateway's first read of a viral video would also rebuild it.
  The lookup is skipped only for the later ranges of a request.
- **Requesting shards while the candidate answers.** It saves one local round trip and no CPU, and costs nine disk reads for every old video that has replicas.
- **Remembering admitted views at the resolver.** The first slice may come from a CDN's cache, slices may be 30 s apart, and the resolver may fail. Each case would truncate a view.
  The price of the stateless rule is that a bounded range after the first chunk is never shed.
- **Reading a node's own replica on the request's goroutine.** That read could not be hedged when the disk is slow.
- **Dropping rebuilt ranges once their only reader has them.** It would spare up to 96 MiB, and make two rebuilds of a rising video the rule.
- **A cache of pooled buffers.** The cache is a memory file, for `sendfile`, so adding a chunk still copies it. A data shard is also copied once, into its chunk.

## Wrong guesses

- **The result has fewer lines.** The five packages have about 3,000, against 2,349. The shedder, the read-ahead across requests, the separate budgets and the release of buffers are new.
- **A budget of hedges protects a busy cluster.** It also runs out when one slow disk is the first choice for over a fifth of a gateway's reads, the likely cause of a hot p99 of 149 ms.
  The latency limit follows the median, which bounds hedges by itself.
- **The first chunk can always go alone.** Without start shards the rest then took a second round trip: 192 ms in the simulation, against a limit of 130.
- **A backlog shows in its bytes.** A sliced view queues under 1 MiB, so none of 24 views was refused while started reads waited about 10 s. The rule now uses the wait.
- **A candidate may remember a resolver a little longer than that retains the bytes.** A second read of a kilobyte video then rebuilds alone, with 15 messages of its own.
- **Only a gateway fills its cache.** Unread read-ahead moves there too, so a rebuild that started just after a deletion cached deleted bytes. No release had that defect, and its guard has a mutant.
- **Slow lookups mean a lack of cores.** On 48 half-idle machines, one region shed 0.18% of the cold reads.
- **A measured round trip is the network's.** The first sample is a handshake, which lasts as long as its peer is paused. The batcher's interval followed it, the likely cause of reads of 2 to 4 s after a fault.
- **A slow link shows progress.** It showed only with each complete TLS record, which took 5 s at 2 Mbit/s.
