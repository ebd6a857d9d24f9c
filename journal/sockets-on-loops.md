# Sockets on event loops

[The design](event-loop.md) has the problem and the prototypes. This entry covers what was built for the sockets of peers and viewers, where that differs from the design, and what each step gains.

## Where the design was simplified

The options that were not built have no measurement. Each was dropped for the reason in its row.

| Design | Built | Why |
| --- | --- | --- |
| `rpc.StartCall` beside `Send`, also in the simulated network | `Request.Loop` and `Response.Loop` on the one `Send` | It costs one small allocation per call, and no fake peer or simulated link had to change |
| Each loop dials its own connection to each peer, without locks | One connection per peer and class, as before. One loop reads it, and any loop or goroutine writes it under its mutex | The failure detector, its probes and its tests stay as they were, and connections do not multiply with loops. All of `Send` is 1.6% of the mix's profile |
| Pings and timeouts on the loop's timers | The monitor's one goroutine and timer | A ping leaves, and unread input is noticed, even while a loop is stuck. So a busy loop blames no peer |
| A `Stream` with TLS, `SendFile` and `Detach` | A `Socket` without TLS, which is in one poller at a time | Both users had a record layer already. A blocking call moves the socket to the runtime's poller only when it has to wait, so large responses, uploads and every rule for slow clients keep their code |
| Up to 512 events per poll | A poll empties the kernel's list into two queues. A turn takes all peers, and 256 viewers | The kernel's list is FIFO, so a ping would have waited behind 10,000 viewers |
| `nanosleep`, `time.Sleep` while a job is outstanding, and 1 ms for short jobs | One raw `futex` wait, which `Post` ends | One mechanism replaces three |
| A goroutine per short job | One worker runs a turn's jobs in a row, and one more is always starting | Its stack is warm, and a job that blocks still delays no other |
| A pacing policy in the loop | `platform/scheduling` keeps it, and applies the larger interval of its two former policies everywhere | It has the samples, and the rule for closed loops |
| A timer per viewer | The scan that ran every second also checks the idle timeout | A request touches no timer. The timeout is up to 1 s longer |
| An incoming connection goes to the loop with the fewest | A socket's serial number modulo the active loops, checked after each event | One rule covers activation, retirement, peers and viewers |

One exception to the design's second rule remains: a loop that enqueues a message can wait for a job that encrypts 256 KiB under the same connection's mutex.
That lock is what guarantees that no request body is read after its call has ended.

Every callback of `peer.Start` was read against that rule. They send to buffered channels, or take mutexes that nobody holds across I/O.
An upload's callback can send a chunk again after a forwarder has failed, and then encrypts one batch on the loop.

## Results

Three alternating runs on a 32-core AMD EPYC guest that ran nothing else. The mixes have 30 nodes on 8 cores, tmpfs, no failed node, 12 s of warm-up and 8 s of measurement, so they are not steady.
The host was noisy in the first and third run of the first two columns, and in the first of the last. So the middle runs are the fair comparison, and **the small mix gains about nothing**.

| Load | `ecc8f5a` | Peers on the loop, the fetch machine, and all other work up to `7d2b68e` | Viewers too (`7ecb845`) |
| --- | --- | --- | --- |
| Small mix at 88,000 reads/s: µs per read | 80.8, 60.2, 89.5 (failed) | 66.6, 59.7, 68.5 | 63.6, 62.6, 58.3 |
| Its hot p50, ms | 4.5, 3.1, 16.1 | 3.6, 2.9, 3.7 | 3.4, 3.3, 3.1 |
| Small mix at 140,000 reads/s | | | Failed three times, at 60 to 66 µs |
| Real-size mix at 600 reads/s: GB per CPU-second | 1.3, 1.4, 1.3 | | 1.2, 1.6, 1.6 |

Three steady runs of `ba90167` with a node killed took 62.0, 66.3 and 64.7 µs, on a host so busy that release 0.4.0 missed its limits in all three of its own, at 76 µs or more.
These missed them too, partly through [a periodic burst of other work](storage-ratio-budget.md#the-sample-stalled-reads).
Without that burst, and on a quieter host, `27f1b14` took 59.0, 58.3 and 60.6 µs against that release's 79.4, 72.5 and 75.2. No window's hot p99 exceeded 9.3 ms.

The peers' step was not measured alone. The target of 34 µs is missed. In one profile of the mix on a busy machine, system calls were 48%: sends to viewers 13%, and sends to peers 14%.
The coalescer had probably taken most of what a loop saves on a hit already.

One node, with a deployment's environment and cached videos of 8.3 KB. The closed loops are `wrk` on one video, and the fixed rates are `coralreel bench --workload hot` on 8 cores.

| Load | `ecc8f5a` | `7ecb845` |
| --- | --- | --- |
| 256 connections on 1 core: thousand hits/s | 56, 54, 51 | 61, 57, 61 |
| 2 cores | 70, 72, 70 | 102, 99, 91 |
| 4 cores | 189, 157, 161 | 176, 157, 174 |
| 8 cores | 321, 339, 333 | 313, 302, 332 |
| One connection: p50, µs | 132, 137, 133 | 136, 140, 134 |
| The same beside 8 to 9 GB/s of cached 8.3 MB videos, without TLS | 158, 153, 155 | 154, 158, 149 |
| 100 reads/s: µs of CPU per read; p50 | 200 to 233; 0.9 to 1.0 ms | 166 to 300; 0.9 to 1.1 ms |
| 5,000 reads/s | 22 to 27; 1.9 ms | 45 to 54; 2.0 ms. See the first mistake |
| 30,000 reads/s | 47 to 50; 0.5 ms | 31 to 45; 0.5 to 0.7 ms |

## Mistakes

- **Loops retired one per 10 s.** For a minute after a peak, up to eight loops each woke every 2 ms for a request or two. They now retire one per 100 ms, after 2 s.
  At 5,000 reads/s right after a peak, in alternating runs on a busy machine, a read fell from 52, 90 and 48 µs to 30, 32 and 30.
  Without a peak it cost 29 to 30 µs there, and `ecc8f5a` 27 to 30.
- **Every response but a connection's first waited 200 ms.** The loop skipped the flush that ends a response, so the next one counted as a later chunk and set `TCP_CORK`.
  Every unit test passed, because none is timed. A closed-loop benchmark showed 5 requests a second. A test now checks the cork.
- `Pending` reused its encoded request while a canceled call was still queued in the simulated network, which reads it late.
- A loop first yielded to the runtime's poller while large transfers ran. With one processor, that poll comes only after every queued slice. The workers yield instead.
- The gate was designed with `EPOLLONESHOT`. That disarms only in an `epoll_wait` on the gate, which is one more system call per wake-up. The gate stays open instead, until the loop sleeps or is busy.
