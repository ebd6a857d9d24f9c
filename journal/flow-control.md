# Flow control, hedges and timeouts of reads

## Problem

On links of 200 Mbit/s, 15 s of cold reads at 250% left release 0.1.0 with full links and 6 to 11 MB/s of goodput, out of about 119,
for as long as the run lasted. Three mechanisms fed each other: fixed timeouts discarded bytes that were nearly there, hedges and retries
asked for them again over the same link, and admission shed ranges of reads that had already begun.

## Design

| Question | Answer | Where |
| --- | --- | --- |
| When does a call fail? | Time in which its connection carries large messages does not count. A link that carries nothing makes the peer down. | `rpc/outbound.go` |
| Who is refused? | Only a read that has sent nothing: after 2 s in a queue, or 4 s in all; at once behind a full or [standing](one-data-path.md#the-standard-mix) queue. | `read/stream.go`, `admission/window.go` |
| How much is outstanding? | A window of bytes per resolver, which shrinks by Little's law when a quarter of its operations miss their latency target. | `admission/limit.go` |
| Who goes first? | Fair queueing at 12 : 3 : 1 for streams, new reads and background work. A new read is charged its whole video. A read of a remote replica skips the window. | `admission/window.go` |
| How far ahead? | One second at the stream's own rate, up to 12 MiB. | `read/lookahead.go` |
| What if nobody waits? | The last reference cancels a fetch, at the resolver and in the holders' send queues too. | `chunkfetch/flight.go`, `rpc/cancel.go` |
| When to hedge? | After three times the region's median. At most a fifth of a rebuild's reads, and a fifth of a gateway's requests. | `health`, `rebuild/shardplan.go` |

Considered and not built:

- **A window per link, driven by the delay of pings.** A fair-queueing router lets pings pass the queue, so that signal can be absent. The latency of the operations themselves also covers slow disks and busy cores.
- **Strict priority.** New reads would starve behind one long download. With weights alone they would be admitted faster than streams finish, hence the charge for the whole video.
- **A timeout that the server enforces.** It is the cleanest definition, but needs a header field that release 0.1.0 rejects. The server reports transfer time in a pong with a negative timestamp, and a cancellation is a request with a reserved method; an old peer ignores both.
- **Mean and deviation, as in TCP.** By calculation, one peer in ten at ten times the latency raises that limit to 8.4 times, and so hides itself. A median does not move.

## Measurements

`bench saturate` through `bench/delayline/cluster.sh`: 30 nodes, real TCP, `tc` at 200 Mbit/s with a queue of 50 ms, 600 real-size videos, no cache. Single runs on a
shared 32-core guest at load averages of 20 to 140, with the cluster in a scheduling group of higher priority. Two links carry about 119 MB/s of video, and one 60.

| Version | MB/s in the three windows at 250% | Start p99 at 60%, three windows | Truncated |
| --- | --- | --- | --- |
| 0.1.0 | 58, 35, 10 | 143 to 152 ms | 470 |
| The window; a local start passes it only while its limit is untouched | 101, 112, 120; 103, 109, 118 | 557 to 737 ms | 0 |
| A new read passes whenever no stream is queued (commit `c053449`) | 98, 105, 115 | 51 to 590 ms | 0 |
| The same, and a limit of at least two operations | 94, 94, 115 | 48 to 397 ms | 0 |
| **A local start passes one stream's backlog, if no other new read waits** | 101, 112, 117; 106, 117, 117 | **7 to 12 ms** | 0 |
| The same, with [the first gateway as the resolver](one-data-path.md) | 100, 108, 123 | 8 to 10 ms | 0 |
| That with a region killed, on one link | 58, 62, 64 | 10 to 11 ms | 0 |

The second row was a regression at moderate load, which the targets did not name: one fast client fills a shrunken window by itself.
Letting every new read pass fixed less than expected, and admitted too many in an overload. The kept rule stops applying as soon as one new read has queued.

With the final code, from the end of the overload:

| | Refusals end | Start p99 is normal | The median whole download is normal |
| --- | --- | --- | --- |
| Two links | within 5 s | after 5 s, but 154 ms in one later window | after 10 s (541 ms, against 420 to 720) |
| One link | within 5 s | after 10 s | **after 15 s**; 795 ms from 10 to 15 s, against 330 to 460 |

The target of 10 s is missed on one link, for whole downloads. Admitted streams must finish, and the admission counts a stream's read-ahead, but not the rest of a large video.
With the first candidate as the resolver and the older rule for local starts, that case took 10 s.

| Concurrent transfers | 0.1.0: complete of 150 | Two links | One link |
| --- | --- | --- | --- |
| 16, 32 and 64 downloads | 142, 144, 106; 48 truncated in all | 150, 150, 131 | 150, 149, 123 |
| 8, 32 and 64 uploads | 2 failed in all | All, at 18 to 20 MB/s | All, at 19 to 24 MB/s |

Every download that did not complete got `503` before its header.

## Wrong guesses

- **A laggard is a slow holder.** In the simulation a full link carried 23% more than was needed. Once most of a region's replies had arrived, the last ones counted as few, and were hedged just before they arrived too.
  The first reply of a region now extends its siblings' limits.
- **A suspect peer on a bulk connection is only late.** That was meant to spare hedges on a lossy link. It made the first read after a cut take 690 ms, and was removed.
- **A hedge should go to the next holder.** After a cut that is another holder behind the same link, so a read took three rounds and 543 ms. It now goes to the other region.
- **A region that answers is usable.** With one region's disks dead, rebuilds kept asking it first and took two more rounds. That shrank the window, and 1.5% of 40 reads a second were shed.
  Three failed reads of one rebuild now send that resolver to the other region for 3 s, and the same scenario shed none of 1,480.
- **The window was too small for two links.** Goodput of 75% in the first runs suggested a floor of two or three operations. The cause was the delay line, which was starved of CPU: with its priority raised, the unchanged code reached 93%, and a floor of three gained nothing.

## Left open

- The window ranks the work of one node. While a returned region pulled replicas over full links, cold reads of another region fell to 26 to 61 MB/s, since their requests share the reverse direction.
  The delay line was also above one core then, so the size of the effect is not established. That region fetched each video several times: once per replica, and again to encode it.
- An upload is never refused for a full link. 64 at once all complete, the last after 21 to 25 s.
