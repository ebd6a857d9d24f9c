# Throttling in the client

**Problem.** At twice its peak the small mix had a goodput of 56 to 70% of the peak, and did not recover within 10 s, even with the Go client's retry budget.
[A node's refusal costs almost as much as a hit](goodput.md#the-ceiling), so only a request that is never sent frees a core.

Every run is `bench/goodput.sh` with twelve nodes of width 4 on one core, and an overload of 20 s. Six such clusters ran side by side on a virtual AMD EPYC with 32 cores.
The peak is taken as 10,000 reads/s, and was not searched: at that rate the core is full, and 96 to 100% of hot reads and 60 to 99.5% of cold ones were in time.
Two runs with peaks of 12,000 and 14,000 are left out. Their virtual cores waited for the host for a fifth of their time, and even the control missed its limits.

## Where the time went

These are shares of the core in one run, from `perf`. The kernel's sends are part of the other rows.

| | Twice the peak, players that retry | 3 to 7 s after that | Twice the peak, first throttle |
| --- | --- | --- | --- |
| Clients' requests on the loops | 47% | 31% | 25% |
| Peers' messages | 8% | 9% | 19% |
| Posted tasks; timers and writes at the end of a turn | 9%; 9% | 16%; 9% | 12%; 20% |
| Accepting and starting connections | 4% | 10% | Under 2% |
| The kernel's sends | 34% | 33% | 27% |

No function of the nodes stands out. A run on a busy machine read the metrics of three nodes. They served about as many hits as were offered, but a hit waited for 130 to 190 ms on average.
Over a quarter of their responses were refusals, because a miss is refused up to four times. So the time goes to responses that are late, and to refusals.

**Recovery had two causes with the budget.** Operations earned retries while the earlier ones still waited, so a fifth of an overload's reads could return 10 s later.
And no budget covers the backlog itself: the requests that wait in queues and in dials, and their retries after a timeout.

## Options

[The throttle](../internal/core/throttle/throttle.go) limits a client's new views that have no response yet, and adapts that limit to the share of late responses. It applies only while nodes refuse reads.
A probability of refusal, adapted to the share of `503`s, was not built: nodes never refuse a small hit, so that share says little about the queue.

| Client, at twice the peak | Goodput in each run | Cold reads in time | Recovery |
| --- | --- | --- | --- |
| The former budget | 7,444; 9,192; 10,118; 11,540 | Under 1% | Not within 10 s |
| Only the budget's fix: delayed retries start 50 ms apart | 7,753; 7,812; 8,270; 8,978 | Under 1% | 5 s once, and otherwise not within 10 s |
| Also a throttle, with 1 response in 11 above 25 ms (`7015e721`) | 8,647 | 33% | Not within 10 s |
| 1 in 6 above 40 ms, and retries get half of the limit | 9,827; 12,224; 12,290 | 6 to 11% | 1 and 2 s. Once not within 10 s, for late cold reads in the last 5 s |
| The same, and retries get a quarter | 9,578; 11,155; 12,873 | 9 to 19% | 1 to 4 s |
| 2 in 7 above 45 ms | 12,737; 13,615; 13,869 | 1 to 3% | 1 to 4 s |
| 4 in 9 above 50 ms | 12,250; 14,712; 15,269 | 1 to 3% | 1 to 4 s |
| **1 in 6 above 40 ms, a quarter, and a baseline that does not rise while the limit applies** | 12,030; 12,253; 12,342 | 17 to 23% | 1 s |

- **The budget's fix alone gains no goodput.** It probably loses some, because the former budget postponed a fifth of the load beyond the overload.
- **The first target was too low.** Its queues were probably too short for the nodes to refuse cold views, which then took the time of several hits each. Its own refusals could also prolong the limit for 10 s, which is now 3 s.
- **The higher targets won here, and lost in a simulation** of a queue in arrival order, such as a proxy has (`TestOverloadKeepsItsGoodputAndEndsWithTheLoad`). There 45 ms gave 75 to 83% of the capacity, and 40 ms gave 93 to 97%.
  That simulation also found that the baseline rose with a queue that never emptied, which lowered the 83% to 37%.

At four times the peak, the goodput rose from 4,040 to 5,062 to between 8,713 and 12,408, and reads recovered after 2 to 4 s. The former generator lagged by 300 to 600 ms there.

**Cost.** More reads fail instead of being late: 32 to 33% at twice the peak, against 8 to 19%. Most reads of the first two seconds are still late, because the throttle waits for the nodes' refusals.

## What remains

- **Clients without the throttle** had a goodput of 5,886 to 7,907, and did not recover within 10 s. Their hot reads needed 10 to 15 s, and their cold ones longer. Nothing in the nodes changed.
- By reasoning, a throttled client loses its share to those others, down to 16 unanswered views. No run mixed the two.
- An overload of hits alone causes no refusal, so it starts no throttle. Behind a proxy that relays no interim response, cold reads count as late, which lowers the limit.
- The measured client is the generator. The Go client has the same package, and only tests with simulated nodes.
- [The older rules of the nodes](lasting-overloads.md#not-done) all stay, because other clients still need them.
