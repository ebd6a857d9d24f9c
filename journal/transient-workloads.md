# Benchmarks of load that changes

## Problem

Release 0.1.0 could stall once, when a node's load first rose. `bench` could not see that: its warm-up raised the load before it
measured. It also passed a mix whose demotion queue grew, missed the rebuilds of a viral step, and could spend a tenth of its load on probes.

## Decisions

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| What precedes the change? | 20 s at a base rate, measured | A step from zero: no read is hot for 10 s, so the stall falls outside every limit |
| What if no read is hot? | The run fails | Passing, which a low rate would do whatever the servers did |
| Which limits fail it? | Hot p99 and the failure share | Viral and cold latency too: the first reads of a slow ramp are rightly cold |
| Does the hot set drift? | No | With 20 real-size videos, replacing the only hot one leaves a window without hot reads |
| Does a short mix fail? | It is marked as not steady, with a warning | Exit code 1 for the default run, which is a user's first command |
| When is the first usage sample taken? | Early by twice a sample's length plus the allowed clock skew, for viral runs | At the start of the interval: it raced with the only rebuilds |
| How are probes bounded? | 1% of the requests, with half the burst kept for nodes with several unanswered requests | Not probing for cold reads, which a load balancer cannot recognize |

## Measured

Release 0.1.0 as the server, 30 nodes, default rates, one run each on a 32-core machine shared with other work. The other work makes
these a check of the tool and not a comparison: in the failed window the generator itself lagged by 133 ms at p99.

| Workload | Worst hot p99, small | Real size |
| --- | --- | --- |
| `step` | 418 ms, in the window of the step; 5 to 10 ms in the others | 17 ms |
| `ramp` | 7 ms | 11 ms |
| `move` | 5 ms | 24 ms |

A viral step without warm-up counted 3 rebuilds. A mix at 6,000 reads/s sent probes for 0.94% of its requests.
With `heat.half_life=5s` and 40 s of warm-up, that mix had 85 demotions for 867 uploads, and failed as not steady.
I guessed that 60 s of warm-up would do: at 4,000 reads/s it gave 301 for 577. After 3 minutes it gave 552 for about 540, and passed.
With `heat.half_life=2s` and 60 s of warm-up it gave 578 for about 576, so the manual and the peer comparison use that.
