# One admission controller

**Problem.** After 20 s at four times the peak, clients that retry kept a cluster overloaded at 80% of it. The shedder refused a cold read only after a call, and nothing limited uploads or connections.

## What a refusal can gain

A small hit is two system calls, and so is its refusal, which a client then repeats three times. So refusing small hits adds load. What is left is to refuse everything else,
and, once hits alone exceed the cores, to choose which of them are late. A request that is never read, and a SYN that is dropped, are the only free refusals.

## Steps

`bench/goodput.sh`, small videos, with all nodes on one core and the generator on three, of a machine whose load was 60 to 170. Each figure is one run, so only large differences count.
The peak was about 9,000 reads/s. Goodput is in reads/s.

| Build | Twice the peak | Four times | Afterwards, at 80% |
| --- | --- | --- | --- |
| `ecc8f5a`, with 9 nodes and a nominal peak of 8,000 | 1,580 | 185 | No recovery after either |
| 12 nodes from here on. The pressure's four stages, and the newest request first | 12,512 of 20,000 | 78 of 40,000; the generator lagged by 2.6 s | 1 s after twice the peak; not within 10 s after four times |
| The generator no longer hedges | | 3,983 of 36,000 | Hot reads within 10 s |
| A connection is closed after a request that waited 1 s; the sockets' own changes | 15,170 of 18,000 | 1,933 | **No recovery** |
| The listen backlog shrinks to 32 while connections are paced; a proportional term | | 10,784 | No failure after 3 s |
| No pacing of connections, no closing, and the full backlog (`c415b2e`) | | 7,402 | Every limit after 4 s |
| A client is overtaken for 350 ms, and for 1.5 s only in a longer backlog (`c5be565`) | | 5,594 | After 3 s |
| It is overtaken for 400 ms | 13,106 | **408** | After 1 s and 5 s |

**The limit on overtaking is a trade-off, and 400 ms gave up the goodput at four times the peak.** [A share of the turns](#a-share-instead-of-a-time-limit) has replaced it. With 16,000 connections to one core, every request reaches 400 ms, so the order is that of arrival again.
But the shipped HAProxy closes and repeats a read after 500 ms. Through it, with 1,500 closed-loop readers on a fifth of a core, 0.4.0 served 10,000 reads/s, the limit of 1.5 s 5,000 to 10,000,
the adaptive one 17,000 in one run and about 2,000 in another, and 400 ms 10,000 to 17,000. With 3,500 readers every build that was tried, 0.4.0 included, fell to about 1,000.
The next step is a proxy that repeats no read of a node that answers others, or a loop that shortens the limit when it sees queued clients hang up.

**The fourth stage, which paced connections, lost** although it had the highest goodput. It is in commit `a75d974`. The kernel drops a health check's SYN like any other:
with 6,000 closed-loop readers on a third of a core, HAProxy marked the node down for 11 of 16 s, and 4,535 hot reads timed out, where 0.4.0 had failed none.

**Large uploads** wait for the pacer of background work, at 12 times their bytes. With 40 of them beside 200 hot reads a second, on two cores of the same busy machine, two alternating runs each:
77% and 82% of hot reads were in time without it, and 94% twice with it. Hot p99 fell from 374 and 509 ms to 332 and 211 ms, which still misses 50 ms.
The scheduling delay is sampled every 500 ms, so the first second is probably unpaced.

**Wrong guesses.**

- Accepting 50 connections a second seemed harmless. In 20 s that is 1,000 per node, and each one's late request takes a turn every 1.5 s. That led to the closing.
- Connections were to wait in the kernel's backlog for free. Its 4,096 entries filled with clients that had left, and every new one timed out behind them. That was a new lasting overload.
- One late sample was taken for a queue. A node at 6% of a core that lost the core for half of each 100 ms then refused 98% of its uploads. Now the smaller of two consecutive samples counts.
- An integral alone oscillated: in the model of `TestLoadIsRefusedInOrderOfPriorityAndRecovers` the queue time reached 44 ms, and with the proportional term it stays under 40.

## Not built

- **Refusing at the owner only,** as [designed](event-loop.md). By calculation, four attempts with a call each cost most of the rebuild that they avoid. The third stage refuses without a call, and so without knowing whether the video is cold.
- **One limit for cores and links.** The windows measure links by the latency of rebuilds, which the loops cannot see. They stay, as state machines over tickets.
- **Damping the repair rounds of starved nodes.** In `TestStarvedIdleNodesSendNoMoreRequests`, recoveries add 421 pings and 528 summaries to 924 requests. That is two pings per pair of nodes, so damping by peer gains little, and damping by node delays real repairs.
- **Pacing the handshakes of a returning region.** With 30 nodes on one core, TLS handshakes take 27% of the three seconds around the return, and 68 to 626 of 10,000 hot reads are late. On four cores none was, in three runs.

## A share instead of a time limit

With N waiting connections and a limit T, late requests take N/T turns a second, so every T fails at some N. Now the oldest request gets one turn in four, at any N, and a turn ends after 32 requests so that new ones are polled sooner.
New connections have a budget again, which the proxies' pooled health checks make possible, and the accepting goroutine yields after each one.
Beside 1,000 TLS connections a second, the two together cut hot p99 from 4,115 to 13 ms. Without the short listen backlog, cold reads were still late 17 s after an overload, and with it recovery took 4 s.

On idle cores, goodput at 44,000 reads/s is 5,666 to 9,274, against a peak of at least 14,300. **That misses the targets** of 90% at twice the peak and 60% at four times.
The estimated peak of 9,000 above was too low: a saturated core serves larger batches, and the cost per read falls from 91 to 70 µs.
A guess for the rest, not tested: four refusals of a small miss cost more than serving it, and also keep new videos out of the cache, which slows the recovery.
[A later profile](goodput.md) tested it, and changed the share to one turn in eight.

Through a proxy, both this build and `fdc1667a` collapse at 18,000 reads/s. Neither proxy bounds its requests per node, and nginx repeats each late health check on a new connection.
The runs through proxies on idle cores were void: the generators lagged by 3 s, probably because they exhausted the ephemeral ports of one address, which they now avoid.

## Large videos

Twelve nodes on one core, at 800 reads/s against a peak near 220, one run each on a busy machine:

| Design | Goodput | Recovery |
| --- | --- | --- |
| Each later chunk waits for its class's rate; new views are refused while that queue is long | 56 | None. Paced responses seldom ended, so the node saw no hits, and stopped pacing |
| Hits count for 10 s | 85 | None |
| One wait per 2 MiB | 79 | None. The wake-ups were a wrong guess: responses took a quarter of the core, and misses most of the rest |
| During a backlog a view is charged in whole when it starts | 322 | 10 s. Late wake-ups lowered the real rate, so the queue grew |
| **Chosen:** the rate also makes up for late wake-ups | 184 | 2 s |

Refusals prolonged the backlog without a limit at first, so 32 clients that retried at once were refused for as long as they ran. `437c67d7` ended the limit on hits after a second, and admitted more uploads and misses.
On idle cores at 880 reads/s, it had a goodput of 101 to 143 and needed 10 s or more to recover, against 162 to 199 and 1 to 3 s for `4fb411e0`, whose figures the manual has.
So only a bound of 10 s was kept from it, which gave 229 and 320 on the busy machine.

| Beside 40 uploads, on the busy machine | Hot p99 |
| --- | --- |
| The delay from `schedstat`, every 500 ms | 177 to 213 ms |
| A probe every 10 ms, and a rate that is a function of its delay | 273 ms: between two late probes the rate was unlimited |
| A rate with memory and a slow start, with a target of 3 ms | 51 to 67 ms |
| **Chosen:** a target of 2 ms, and a start at 24 instead of 32 MiB/s. The machine was less busy | 18 to 50 ms |

**Costs,** on one core with TLS, one run each. Beside 50 hits a second, 16 uploads of 8 MiB take 2.5 instead of 1.2 s at the target of 3 ms, while hot p99 falls from 69 to 18 ms.
Beside one viewer they are no longer paced: 1.7 instead of 2.6 s on a contended core. 8 to 64 saturating downloads get 1.4 instead of 1.6 to 1.7 GB/s, while their median time to the header falls from 27 and 201 ms to 1 and 14 ms.

## Memory

The live heap stayed within its budgets, and garbage doubled it. A node now sets the runtime's soft limit each second, to one and a half times the live heap and at least 576 MiB.
A fixed limit would collect continuously once the budgets, which add up to more, are in use. A lower `GOGC` would cost the standard mix, whose heap is small.
