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

## Mistakes

- **Every response but a connection's first waited 200 ms.** The loop skipped the flush that ends a response, so the next one counted as a later chunk and set `TCP_CORK`.
  Every unit test passed, because none is timed. A closed-loop benchmark showed 5 requests a second. A test now checks the cork.
- `Pending` reused its encoded request while a canceled call was still queued in the simulated network, which reads it late.
- A loop first yielded to the runtime's poller while large transfers ran. With one processor, that poll comes only after every queued slice. The workers yield instead.
- The gate was designed with `EPOLLONESHOT`. That disarms only in an `epoll_wait` on the gate, which is one more system call per wake-up. The gate stays open instead, until the loop sleeps or is busy.
