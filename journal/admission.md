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
| **Chosen:** it is overtaken for 400 ms | 13,106 | **408** | After 1 s and 5 s |

**The limit on overtaking is a trade-off, and the choice gives up the goodput at four times the peak.** With 16,000 connections to one core, every request reaches 400 ms, so the order is that of arrival again.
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
- **A signal for large videos.** A parked loop does not see its own wake-up delay, and a few large reads a second fill a core. `TCP_INFO`'s `last_data_recv` would give a request's true wait.
  Closed-loop clients on a starved machine look the same, so that needs a rule which refuses them nothing, probably by pacing the later chunks of responses.

## Memory

The live heap stayed within its budgets, and garbage doubled it. A node now sets the runtime's soft limit each second, to one and a half times the live heap and at least 576 MiB.
A fixed limit would collect continuously once the budgets, which add up to more, are in use. A lower `GOGC` would cost the standard mix, whose heap is small.
