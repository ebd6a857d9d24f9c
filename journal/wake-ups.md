# Wake-ups, connections and the cost of a call

## Coalescing on a node's own machine

At 3,000 small reads a second on its own machine, a node spent 19 to 27% of its CPU time in the Go scheduler: nearly every request woke a thread.
The guess was that coalescing helps only processes that share cores, and it was first limited to local clusters. One run on 48 machines refuted that:

| Six machines each | Default (30 machines) | `GOMAXPROCS=2` | `GOMAXPROCS=1` | One thread that polls every 2 ms |
| --- | --- | --- | --- | --- |
| CPU-seconds | 9.6 | 8.8 | 8.3 | 6.6 |

Polling has two hazards. A blocking system call or a step of the load needs more threads, so it stops after 20 ms without a sleep. Clients in a closed loop
would be throttled, so it backs off if their rate falls by a fifth. The first version backed off after both, and stalls of the host then kept it off two thirds of
the time. The mix cost 128 µs per read with that version, and 114 with a pause of 1 s, on different [machines](runs-machines.md).

## One switch at a time

Runs differ by more than most gains. Each switch was therefore given to a random half of the 30 nodes of one local cluster under the small mix.

| Switch | Change in CPU time, by run | Kept |
| --- | --- | --- |
| Huge pages for the heap, without a collapse | -5.5, -3.6, -4.8, -4.9% | Yes. They add 5 MiB to an idle node, and 6 MiB to the mean peak after real-size uploads |
| Reno instead of BBR inside a region | None in four runs | Yes, for its gain at [real size](hot-serving.md). CUBIC needs a privilege |
| Later pings: other traffic and shared delays count | None in four runs; 45% fewer pings in the overloaded one | Yes |
| 4,096 idle workers | None in four runs | No |
| Polls every 10 ms instead of 5 | -4.4, -4.1% | No: cold reads have no margin for it |
| Handlers on the reading goroutine | +1.3, +1.2% | No |
| Every write after a yield | -1.9, +1.1% | No |
| A ballast of 128 MiB | +0.3, -2.6% | No |

The last four ran on an overloaded guest, with a standard error of 1%.

## The budget of a call

A call has no context, timer, channel or goroutine of its own. `BenchmarkCall` counts both sides: 7 allocations and 248 bytes for 600 B, and 56 allocations and 1.4 KB for 1 MiB.
Three are the transport's, which were left because they are far below the noise. A test holds the bytes to 1 KB plus a twentieth of the payload.
Writing that benchmark showed that responses never returned to their pool, which the simulation's own network had hidden.
A large payload is still copied four times in user space, twice by `crypto/tls` and twice to batch system calls. Copies take 11% of a transfer, and AES-GCM 36%.

## Idle nodes

An idle node's cost is its wake-ups. Sampling the scheduler only under load, and sweeping the peers every 10 s, took it from 0.58 to 0.33% of a core.
Putting every periodic loop on one tick of the wall clock gave 0.09% and 10 context switches a second, beside 0.46% and 47 for release 0.2.0.

## Connections

A gateway opens the connections to its region in the background, five a second, so the first load does not open them all at once.
When a region returned to 60 local nodes, their CPU use tripled for 1.5 s, and about half of the excess was handshakes. Limiting the probes alone changed little,
because repair then opened every bulk connection at once. Those are now paced too, and bulk calls use the interactive connection meanwhile.

| Hot p99 of the return's window, 60 nodes on 6 cores | Pair 1 | Pair 2 | Pair 3, on a starved host |
| --- | --- | --- | --- |
| Release 0.2.0 | 166 ms | 193 ms | 307 ms |
| Paced | 54 ms | 88 ms | 219 ms |

That still misses 50 ms. The runs on [separate machines](runs-machines.md#a-region-lost-and-its-return) have the figures for one node each.
The expected failure is `e2e.TestHotReadsStayFastWhenRegionReturns`: with 30 nodes on one busy core, hot p99 rose from 14 and 25 ms to 442 and 606 ms.

A later attempt combined every remaining lever, as an upper bound: probes and background dials five times as far apart, a key exchange without ML-KEM, and no comparison after a peer's recovery.
In that test, two alternating pairs of runs gave 448 and 2,129 ms without it, and 89 and 182 ms with it. Their windows before the return had 9 to 61 ms.
**It still missed 50 ms, and was not kept:** it delays the repair of the returning region, and weakens the key exchange. The three changes were not measured apart.

Resumption of TLS sessions was tried next, which saves the certificates' signatures but keeps the key exchange. About 2,300 of the 4,500 handshakes of a run were resumed, counted at both ends.
Three alternating pairs of runs on a busy machine gave 1,083, 1,806 and 586 ms without it, and 454, 563 and 905 ms with it. **It was not kept:** it is far from 50 ms, and a ticket would outlive a replaced certificate.
