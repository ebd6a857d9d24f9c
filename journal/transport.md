# Transport between processes

## Problem
A cold read is about 15 small calls, usually one in flight per connection, so CPU per call decides its
cost. The same connections must be mutually authenticated, carry megabytes without delaying small
calls, and reveal a paused peer within tens of milliseconds.

All figures come from a 32-core AMD EPYC guest, pinned to four cores, on loopback. The machine was shared
and had a load average above 20, so differences under about 20% are noise. Apart from `BenchmarkCall`,
the programs and variants below were temporary and are not in the repository.

## Libraries
30 processes form a full mesh over TLS 1.3. Each starts 60 operations a second at random times, and
an operation calls 8 random peers (100 B request, 600 B response). The table has CPU microseconds per
call over all processes, including the load loop: median and range of three alternating runs.

| Transport | `GOMAXPROCS=1` | `GOMAXPROCS=4` |
| --- | --- | --- |
| gRPC 1.83 (raw codec, stream workers, fixed windows, a deadline per call) | 229 (225–243) | 264 (263–267) |
| `net/rpc` (no deadlines) | 170 (147–185) | 211 (210–221) |
| `internal/transport/rpc` | **93** (87–97) | **150** (141–155) |

In one process, with warm caches (`go test ./internal/transport/rpc -run '^$' -bench Call`):

| Client plus server CPU | `GOMAXPROCS=1` | `GOMAXPROCS=4` |
| --- | --- | --- |
| 600 B, one in flight | 23 µs | 58 µs |
| 600 B, 64 in flight | 4.4 µs | 14 µs |
| 256 KiB, four in flight | 430 µs, of which AES-GCM is 41% | 720 µs |

The floor for a small call is six system calls: a write, a poll and a read on each side. The design is at that
floor, yet a call between processes costs four times the warm figure. In the profile, 59% is the kernel, 25% is
task switches and wake-ups, and no other function reaches 2%: every call runs on cold caches. Further gains must
come from fewer messages or fewer wake-ups, not from a faster encoding.

## What each technique gains
The mesh at `GOMAXPROCS=1`, with one thing changed at a time.

| Variant | µs per call | Conclusion |
| --- | --- | --- |
| As built | 93 (87–97) | |
| A goroutine started for each write, instead of a non-blocking write by the sender | 161 (122–162) | Large gain |
| `syscall.Read` and `Write` instead of `RawSyscall` | 153 (120–155) | Large gain: an ordinary system call wakes the runtime's monitor thread |
| A read that fails with `EAGAIN` before each wait, as in `net.Conn` | 110 (75–120) | Within noise; kept, as it saves two of eight system calls |
| A new goroutine per request | 107 (85–108) | Within noise with an empty handler; kept for handlers with deep stacks |
| Handlers on the reading goroutine | 102 (83–112) | No gain, against expectation, so handlers stay free to block |

**One ordinary system call in the handler undoes the second gain.** In a separate series, an empty handler
cost 112 µs (102–115), one with `File.ReadAt` from the page cache 158 (146–167), and one with a raw
`preadv2(RWF_NOWAIT)` 111 (109–113).

### Delayed frames
They were part of release 0.1.0, and have since been [removed](one-data-path.md).

`Request.Delay` holds frames until a tick of the wall clock, so that processes wake together.

| Operations a second per process | No delay | 2 ms | 10 ms |
| --- | --- | --- | --- |
| 60 | 93 (87–97) | 113 (99–122) | 87 (78–90) |
| 200 | 71 (70–73) | 63 (62–66) | 51 (47–52) |

The guess was that any delay helps. At a low rate, a 2 ms tick finds one frame and only adds a timer wake-up.
A delay pays once a process has several frames per tick, and adds about 1.5 times its length to the latency.
It is therefore chosen per request.

The table was measured when the response waited for a tick too, and a tick could have any length. Responses no
longer wait, so the added latency is now at most one tick. A tick is the delay rounded down to a power of two in
milliseconds, so the ticks of different delays coincide.

## Small calls beside large ones
Messages above 16 KiB leave in frames of 64 KiB, behind all small frames. `TCP_NOTSENT_LOWAT` keeps the kernel's
queue short, and the bulk class has its own connection. That was not enough. The Go scheduler polls the network
only when it is idle or every 10 ms, and a fast transfer never blocks. Now a transfer waits for one poll after each
batch of 256 KiB or more (`yield.go`).

Latency of a small call beside four concurrent 4 MiB responses, between two processes, median of three runs:

| `GOMAXPROCS` | Large messages | Before: p50, p99 | With the yield: p50, p99 | MB/s before, after |
| --- | --- | --- | --- | --- |
| 1 | bulk connection | 4.8 ms, 19.2 ms | 0.6 ms, 2.8 ms | 1,221, 1,246 |
| 1 | same connection | 6.9 ms, 19.1 ms | 0.9 ms, 3.2 ms | 1,223, 1,307 |
| 4 | bulk connection | 0.4 ms, 12.6 ms | 0.4 ms, 4.1 ms | 1,022, 970 |
| 4 | same connection | 3.8 ms, 14.0 ms | 1.9 ms, 8.4 ms | 1,052, 976 |

## Failure detection
Periodic heartbeats fast enough for a 30 ms verdict would cost more than the reads. A connection pings only when
a call has met silence for the round trip plus 20 ms, and only an unanswered ping raises the peer's state. The
reading goroutine answers pings, so a slow handler is not a silent peer. Timeouts, pings and probes share one timer
with a resolution of 4 ms at the time of these runs, and of 8 ms since.

Two rules keep a paused or starved process from blaming its peers: the lateness of its own timer is subtracted from
the silence, and a socket with unread bytes is never silent. A dial for a call has no timer, for the same reason.

| Event between two processes, three runs | Result |
| --- | --- |
| `SIGSTOP` of the peer, from the next call | suspect after 34–36 ms, unresponsive after 307–308 ms, down after 3.03 s |
| `SIGCONT` one second later | responsive after 2–3 ms |
| Both stopped for 5 s during a call (one run) | the call succeeds, and the peer is responsive |

A peer that is down is dialed every 600 ms, and the attempts overlap, so recovery does not wait for TCP's
retransmission backoff. After a cut shorter than 3 s the old connection is still in use, and that backoff does apply.
A silent connection now [stays open](scale.md) beside the probes, and idle ones are pinged [every 60 s](cell-size.md).

## Idle cost
A process with 300 kept peers (300 connections in each direction) used 29 KB per peer, 0.1% of a core, and one
54-byte ping and pong per connection every 20 s. By extrapolation, 30 nodes exchange 3.2 KB/s across regions, before
TCP headers. Buffers come from a pool and return to it when a connection falls idle. `crypto/tls` keeps its own input
buffer, so a connection that has carried large messages holds at least one 16 KiB record more.

## Choice
A framed protocol of our own over `crypto/tls`. It takes 40 to 57% of gRPC's CPU per small call, and neither library
offers a send that never blocks or a failure detector at this resolution.
