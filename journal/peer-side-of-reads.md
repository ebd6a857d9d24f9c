# The peers' side of a read

**Problem.** With the [event loop](event-loop.md), the small mix cost 58 to 61 µs per read, against a target of 34. Misses and cold reads were 12% of its reads, and about 36% of its profile.

Unless a table says otherwise, figures are from 30 nodes on 4 cores of an AMD EPYC guest that was shared with heavy work, on tmpfs. Counts are dependable there, and times are not.

## Counts first

A temporary build counted messages and writes by method. A write that carries several messages is divided among them.
Both runs had 40,000 reads/s, but **the first was overloaded and the second was not**, so their difference overstates the gain.

| Writes per 1,000 reads | Before | After |
| --- | --- | --- |
| `ReadChunks`: misses, candidates and resolvers | 244 | 257 |
| `ReadShards` | 123 | 70 |
| `ProposeResolver` | 39 | 7 |
| Pings of the failure detector, and cancellations | 45 | 13 |

A write carries 1.0 to 1.5 messages. A miss is one call. A cold read is two calls, 0.8 of a call for shards, and 15 reads of a file.
Overload multiplies the last three rows, also after the changes: a run at 44,000 reads/s that refused cold reads had 126, 33 and 48. Hedges and pings follow late answers, whatever their cause.

## What each change gains

"Switch" means that the variants alternated 70 times for 0.5 s under one load of 32,000 reads/s. Its intervals are about 95%.

| Change | Gain alone | Method |
| --- | --- | --- |
| A loop serves small cached records itself | 2.8% ±2.2. Serving fell from 12.7% of the profile to 7.7% | Switch |
| The first 6 MiB of the heap are on huge pages | 4.4%, and 1.9% | `MADV_COLLAPSE` on every second node, in two clusters |
| Local shard reads wait for up to three intervals | 1.6% ±2.3 | Switch |
| The hedges of one turn share a message per holder | Not measured alone | |
| A small video's resolver is announced only in a burst | A part of the third row above | Counts |
| Calls are in an array, and only unanswered requests in a map | At most the 0.8% that those maps had | Profile |
| A turn runs the tasks that its own tasks post | Not measured alone | |

Together, at 88,000 reads/s with a node killed, for 15 s after 35 s. Both clusters ran at the same time on 8 cores each of an otherwise idle guest, and exchanged them between runs.

| | `91dbd55` | With these changes |
| --- | --- | --- |
| CPU µs per read | 71.1, 67.1, 69.6 | 67.9, 63.0, 66.3 |
| Cold p50, ms | 127, 123, 125 | 124, 119, 121 |
| Cold p99, ms | 164, 150, 154 | 164, 145, 148 |

Each class alone, on clusters that took turns for 6 s. The figures include polling, and the last column also has the [cheaper hits](cost-of-a-hit.md). **Every target is missed.**

| | Release 0.4.0 | `fdc1667` | Now | Now to 0.4.0; target |
| --- | --- | --- | --- | --- |
| Small miss at 12,000 a second, µs | 149, 163, 159 | 155, 144, 127 | 122, 137, 133 | 0.82 to 0.84; 0.68 |
| Small cold read at 3,000 a second, µs | 821, 873, 767 | 712, 692, 657 | 565, 552, 570 | 0.63 to 0.74; 0.36 |
| Its p99, ms | 207, 467, 195 | 166, 213, 166 | 209, 156, 203 | |
| Real-size cold read at 40 a second, MB per CPU-second | 266, 249, 276 | | 243, 255, 306 | 0.91 to 1.11; 1.45 |

### A read that cannot block

[The loop's design](event-loop.md) read no file on a loop, because `RWF_NOWAIT` submits I/O. `cachestat` does not. These are random reads of 550 bytes from a file of 256 MiB, on Linux 7.3.

| | tmpfs | ext4 |
| --- | --- | --- |
| `RWF_NOWAIT` of a cached page | `EOPNOTSUPP` | Succeeds |
| Of an evicted page | | Fails, and the page is then in the cache |
| `pread`, µs | 0.90, 0.91 | 1.25, 0.90 |
| `cachestat` and the read, µs | 1.08, 1.14 | 1.40, 1.33 |

The loop also takes the store's locks only if they are free, and opens no file. Anything but a verified payload is left to the job, which keeps every rule for errors and corruption.
Jobs use the same raw calls for cached fragments, because an ordinary system call wakes the runtime's monitor thread. That thread and its wake-ups were 5.5% of a real-size cold read.

## A slow machine as the resolver

On 30 separate machines at 90,000 reads/s, cold p99 was 400 to 550 ms. One machine per region had half of its CPU, answered every ping, and so resolved a tenth of the small cold reads.
Each node now counts the periods in which a resolver answered it late or refused. The rotation skips a node whose count exceeds 1.5 plus three times its cell's mean, and tries it again as that count decays.
A fixed threshold was rejected by reading: in a general overload it would skip every node, and the loss of all batches would prolong the overload.
A gateway that has cores to spare also takes a refused read to the owner.

The simulation shows the effect. Stopping one real process for 20 ms in every 40 did not reproduce the fault: cold p99 was 158 ms before and 150 ms after.

## A panic in a fetch

It ended the node, [until 0.6.0](bugs/reads/panic-in-fetch-ended-node.md). A loop's flights, batches and connections are shared, and a half-changed one could block a chunk or send a freed buffer, whereas the cluster tolerates a restart.
The start of a small read still ran inside its HTTP handler, which recovers, so a panic there would have [left a flight that never ends](bugs/reads/panic-leaked-flight-and-window.md). It is now a task of its own.

## No gain, or not built

| Option | Result |
| --- | --- |
| A gateway sends a video whose age predicts a stripe straight to the resolver | +0.3% ±2.0, by the switch. The prototype did not coordinate resolvers, so it rebuilt repeated reads again |
| The same, with the resolver claiming each batch from the owners | Calculated: 0.7 fewer of a cold read's 3.5 writes, or 2% of the mix, for one more wait for a batch |
| Gateways hold their requests until the resolver's batch leaves | Calculated: no gain at equal latency |
| A rotation period of 128 ms | -2.4% ±2.1. Not kept: it doubles the backlog that a period leaves on a machine of one core, and was not measured near a peak |
| The rotation ignores that a node is slow as a holder | +0.1% ±2.2 |
| Prefetch a connection, its TLS state, the call and the fetch | +0.7% ±1.6, by the switch under a load of misses only |
| Receive small messages straight into the buffer of `crypto/tls` | -0.2% ±1.8, in the same run |
| One connection per pair | Calculated: a tenth fewer writes of `ReadChunks`. A caller sends about one bare acknowledgement per two responses. It gained nothing in `bench/floor` |
| The first 2 MiB of the executable, which hold the runtime, on a huge page | Under 1%, on every second node |

**Wrong guess:** that the candidate's call was the large remaining cost of a cold read. No part is large. Sending, receiving and TLS for all peers are still 17% of the mix, and a third of the serving is two system calls per record.

## Real sizes

These are shares of one profile each, after 50 s. The last row overlaps the third.

| | The mix at 300 reads/s, 11% misses | Cold reads at 40 a second |
| --- | --- | --- |
| Sending to viewers | 30% | 7% |
| AES-GCM between nodes | 13% | 17% |
| The kernel's sends and receives between nodes | 10% | 15% |
| Reading files, with checksums | 7% | 7% |
| Digests and decoding | 6% | 8% |
| Copies in the process, most of them inside `crypto/tls` | 5% | 6% |
| Loops, the Go scheduler and its monitor, with their system calls | 12% | 30% |

Only two copies between `crypto/tls` and the socket are ours, and they save a system call per record. Fewer passes need [our own TLS records](event-loop.md#our-own-tls-records-are-not-shipped).
The last row follows a cold view's 43 calls for shards, each of which wakes an idle process. Ranges of 8 MiB would save an estimated 10%, but double what an abandoned view wastes between regions. [A prototype](real-size-reads.md) did not show that gain.

**One node as the target of all redirects** had a p99 above 1 s. That is the queue of a closed loop. Hits end at once, so nearly all connections wait in misses, which share one node's ciphers and digests.

| Connections to one node with two processors, 120 videos | 1 | 4 | 32 |
| --- | --- | --- | --- |
| MB/s | 1,094 | 1,987 | 2,713 |
| p99 of the first 256 KiB; of the last byte, ms | 8; 49 | 12; 105 | 92; 939 |

## Idle connections

An idle connection between nodes has no goroutine, no timer and no pooled buffer. `crypto/tls` keeps its input buffer, which is 40 KB once the connection has received a large message, and offers no way to free it.

## Size

The read packages did not shrink. Streams of several chunks still wait on their HTTP goroutine, which sends their bytes, and only reads of a first chunk wait on a loop. Both use one `stream`, and the second adds about 110 lines.
Merging the memory queue into a library's semaphore would save about 60 lines of the 2,300 that the target needs, and was not done.
