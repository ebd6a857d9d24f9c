# Goodput beyond the peak

**Problem.** With [the admission controller](admission.md), small videos had 41 to 56% of the peak's goodput in an overload, and needed over 10 s to recover. Both proxies collapsed.
The targets are 90% at twice the peak, 60% at four times, and every limit again within 5 s. [Another entry](runs-0.5.0.md#overload) has the final figures.

Unless a table says otherwise, twelve nodes shared one core, the overload lasted 15 s, and each figure is one run on a host whose speed varied by half within minutes.

## The ceiling

A node cannot tell a first attempt from a retry, and a retry is always late. If each attempt succeeds with probability p, the node serves 1 − (1 − p)⁴ of the reads, and only p are in time.
So a node that serves half of the offered reads has a goodput of 16% of them.

| Share of the core at four times the peak, small videos | |
| --- | --- |
| The kernel's send, of hits; of refusals | 29%; 13% |
| The kernel's receive and poll | 12% |
| Parsing, authentication and the cache | About 11% |
| Accepting and closing connections | About 10% |
| Calls between nodes, heat reports and the runtime | The rest |

A refusal's send cost nine tenths of a hit's. The core gave 21,000 to 36,000 responses a second, about 1.8 times its peak. Cold reads are 5% of the mix, and each is refused up to four times.
By that model, the steady goodput cannot exceed **74% of the peak at twice the peak, and 52% at four times.** The first seconds of an overload are better, because they have few retries.
Only a cheaper response would raise it. The generators were not the limit: with six cores at twice the peak and ten at four times, they lagged by under 8 ms.

Recovery has the same cause. At the end of an overload, up to 48,000 attempts wait for a connection, and the clients notice that only after their timeout of 2 s.
Serving their retries takes several seconds of the capacity that is spare at 80% of the peak. A fifth of the core then goes to connections. Cold reads are admitted last.

## Small videos

**An empty cache was a lasting overload.** At 80% of the peak, a cluster with empty caches had 40% of its reads in time for a whole minute.
A node refused 1,056 misses a second and admitted 21, so its cache did not fill. A gateway now admits a video after four refusals, which cost about as much as the miss.
With full caches that changes nothing. The start from empty caches was not repeated under the same conditions.

These variants were switches in one binary. Each ran twice at each load, on an idle machine whose speed still varied. So the table divides the goodput by the responses a second, for which the ceiling is 0.41 and 0.29 in the steady state.

| Variant | 28,600 reads/s | 57,200 | Kept |
| --- | --- | --- | --- |
| None | 0.25, 0.39 | 0.20, 0.24 | |
| **The oldest request gets one turn in eight, not four** | 0.39, 0.48 | 0.29, 0.31 | Yes |
| `sched_yield` after each turn of a backlog | 0.35, 0.35 | 0.26, 0.27 | No: goodput itself did not rise, and it only helps nodes that share a core |
| A quarter of the connection budget | 0.34, 0.34 | 0.26, 0.23 | No |
| Those three, with turns of 64 requests | 0.41, 0.46 | 0.32, 0.36 | No: fewer responses, and the same goodput as the first alone |
| A listen backlog of 16, for 3 s | 0.41, 0.35 | 0.25, 0.26 | No |
| A smaller burst of connections, and the budget for 2.5 s after a backlog | 0.42, 0.32 | 0.27, 0.25 | No: it did not shorten the recovery |

Prefetching a batch's memory during a backlog, and a target queue time of 8 ms, showed no gain either.

## Proxies

**HAProxy stopped reusing connections.** It keeps no idle connection once a fifth of its descriptors are open, and counts those of clients too.
Each read then needed a new connection, of which an overloaded node accepts few: one had five. With the shipped `maxconn`, about 42,000 open descriptors would do the same.

| HAProxy | Offered reads/s | Goodput | Hot reads recover |
| --- | --- | --- | --- |
| The default ratios, on cores that it shared with the generators | 26,000; 52,000 | 348; 65 | No |
| Ratios of 50%, and `503` once a node that lacks cores has 20 ms of unanswered reads (`b7955abd`) | 26,000; 44,000 | 1,771; 140 | No |
| **Ratios of 90% or more** | 26,000; 44,000 | 9,121; 6,632 | After 2 s |

The second row probably failed by its ratios, so it does not judge the limit. But the retries filled both cores of one proxy, and the simpler file sufficed.
On cores that it shared with the generators, HAProxy with the high ratios still had a goodput of only about 2,400 at twice the peak.
A `maxconn` per server was not tried, because paused transfers count toward it.

**nginx** repeated each refused read in another region, and closed its connection to discard the refusal's body. A refusal now names its cause, and has no body for nginx.
Its remaining cost is its design. The health check before each read costs a node as much as a small hit, and each check that times out costs a connection.

## Large videos: nothing was kept

Here a refusal is cheap, so the node can choose. If it refuses the same videos for several seconds, the retries of a refused view are refused too, and the admitted views are first attempts.
In a simulation, these shares of the admitted views were first attempts:

| Order of the videos | Period of 10 s | 20 s |
| --- | --- | --- |
| None | 34% | |
| A video's priority falls, and then jumps up | 53% | 60% |
| It rises, and then drops (built, in `e752628c`) | 59% | 64% |
| The same, with twice the burst | 65% | 72% |

A longer period would refuse one video for longer, and a larger burst lengthens the queue. With the one that was built, a popular video can be refused for most of 10 s.

The remaining loss is the first second. A node admits everything until 16 responses wait, which at four times the peak is 730 to 810 views. They delay the next four to five seconds.

**Refusals below saturation.** With empty caches, or beside other programs, nodes refused views that release 0.4.0 served late.
The guess was that the scheduling delay lowers the rate of misses to its minimum, that this alone fills the queue, and that the refusals then prolong the limit.
**Each fix for that made it no better, or worse, so the fault is open.** These are the failed reads of 5,200, after 10 s of warm-up from empty caches, at 400 reads/s without retries on two cores:

| Build | Failed reads in each run |
| --- | --- |
| 0.4.0, which served a quarter to a third late | 25; 34; 61 |
| **The earlier rules, which stay** | 155; 163; 172; 247; 724; 761; 1,841 |
| The order by video, a backlog only from a delay of 20 ms, and only a majority of refusals prolongs it (`e752628c`) | 721 |
| Only refused hits prolong it | 821; 1,087; 1,911 |
| Four waiting misses count as one (`66ed84b9`) | 344; 537; 996; 1,946 |
| No response is slowed below 8 MiB/s | 1,793; 2,256; 2,445 |

A later start of the refusals probably lets more misses accumulate, and they then last longer. Why filling a cache takes so long was not profiled.
The last build had a goodput of 180 to 234 at twice the peak, and 204 to 285 at four times. The earlier rules had 245 to 326 and 207 to 234 beside it, in three runs each.

## Rules that stay

The controller was to replace the other rules that infer an overload. Those that remain measure something that it cannot see.
The failure detector's allowance, repair's backoff and the budgets of deletion calls react to late peers and full links, on a node whose own cores may be idle. None was removed.
