# The brief's load on 400 cores, and on 2,400 nodes

## Questions

One machine sends at most about 150,000 reads/s, and holds at most 900 nodes. The [run on 30 machines](hot-tail-on-machines.md) had one cell and no fault. These questions remain:

1. **Do 396 server cores hold the limits at 600,000 reads/s plus a viral 200,000,** while one machine is killed, one paused and one slowed? In particular, does the rule that avoids slow resolvers, which was only simulated, bring cold p99 under 200 ms?
2. **Do two regions hold them while the third is lost during demotion, and does every acknowledged video read back?** The cluster of question 1 answers this too.
3. **What does a read cost on 2,400 nodes at 600,000 reads/s, and how long does `status` take there?**

The load fixes the size of the first cluster. Each machine's tunnel has one thread, which was up to 66% busy at 4,400 reads/s, so the 396 cores are 198 machines with 2 each.
The load needs 75 generators with 4 cores, as before.
Question 3 needs 180 machines, whose tunnels were 76% busy in the earlier run. They used half of their 8 cores then, so they get 6, and the load gets 60 generators.

## Method

The settings were those of the [earlier runs](runs-machines.md#method). Beside each run, every generator asked a bare Go server on ten of its region's machines for 8,300 bytes, 100 times a second.
It avoided the three machines that were failed on purpose. **Every figure is a single run.** A percentile is infinite if more than 1% of its requests failed.

## 396 cores: every latency limit is missed

| Run | Hot p50; p99 by region | The bare server's | Hot reads that failed | Cold p50; p99 | Cold reads that failed | µs per read |
| --- | --- | --- | --- | --- | --- | --- |
| 03e3417: 600,000 reads/s for 5 minutes, a viral ramp to 200,000, and three faults | 17; 688, 754 ms, infinite | 10 to 12; 391, 349, 619 ms | 0.46% | 244 ms; infinite | 1.8% | 107 |
| With the two fixes below: 600,000 for 30 s, no fault | 17; 234, 332, 430 | 10 to 12; 189, 208, 336 | 0.02% | 234; infinite | 1.4% | 123 |
| 400,000 in two regions for 100 s. The third is cut off for 40 s | 15; 348, 344 | 10; 208, 216 | 0.02% | 215; infinite | 2.4% | 140 |
| 300,000 for 60 s, no fault | 10; 108, 92, 143 | 6; 107, 68, 95 | 0.002% | 162; 418 | 0.09% | 167 |

The first run verified 676,000 reads/s on average, of which 559,000 met their limit. Its demotion queue went from 91,900 to 95,200 replicas. Only 3.8% of all its reads rebuilt, viral ones included.
Two thirds of its failures were requests that a starved generator never sent, and 30 of the 75 generators lagged, so none may be left out.

**The bottleneck is the CPU time that the hosts granted.** Of its 2 cores, the median server gave 0.37 to the node, 0.42 to the tunnel and about 0.4 to the kernel, and its host withheld 0.30.
A tenth of the servers lost 0.6 cores or more, and the worst 1.3, which left less than the tunnel and the kernel needed. Those nodes refused reads, as they should without a core.
Generators lost up to 2.5 of their 4 cores. Hot p99 was 1.0 to 2.2 times the bare server's, except in the region where over 1% failed. The slow hot reads of the first run spent 62 ms in the generator, 134 ms on the way, 30 ms in the node's queue and 1 ms on peers.

All nodes together used 72 cores. So these runs do not show whether 400 dedicated cores would hold the limits.

**Wrong guess:** that this fleet's own load made the hosts withhold CPU time. At half the load they withheld as much, 0.33 cores at the median.

### Two faults of the product

**The cold window collapsed on healthy nodes.** Machines that lost no CPU time at all made rebuilds wait up to 0.8 s for admission. Starved holders made over a quarter of their rebuilds slow,
which the window took for a full link. It allowed for waits for a core only on the node itself. Now it also does so for any small rebuild while the node has viewers, because its peers have them too.
A floor under the window was the other option. It would have left the hedges off, which the same signal disables. Large operations keep the old rule, because they can fill a link.

**Wrong guess:** that small rebuilds could get the same allowance of 1 s. On a full link it becomes queueing delay, and rebuilds and uploads then fail. It is now 250 ms, which no run on machines has had.
These are the failed requests of the small mix at 15,000 reads/s, on 30 local nodes with limited links between regions. Each value is one run of 15 s.

| Allowance | Cold reads at 4 Mbit/s | Uploads at 4 Mbit/s | Cold reads at 2 Mbit/s | Uploads at 2 Mbit/s |
| --- | --- | --- | --- | --- |
| None | 33% | Under 0.1% | 80% | 0.6% |
| 250 ms | 30% | 0.2% | 79% | 2.5% |
| 1 s | 45%, 75% | 6%, 23% | 99.7%, 99.5% | 98%, 93% |

**A rebuild asked holders that it knew to be slow,** in the order of their slots, and waited for them if there were more than three. The slow holders of other regions now come last.

Before both, 7,134 of 31,393 logged slow rebuilds had waited for admission, and afterwards 0 of 5,320. **The median and the failures of cold reads hardly changed,** and the second fix was not measured alone.

### A region lost during demotion

One generator uploaded 12,000 further videos from before the cut until after the return, and left them to the policy. Afterwards **all 830,000 videos of the libraries read back exactly,** those 12,000 through the region that had been lost.
The mix's own uploads were read only during their first 10 s. `status` was `HEALTHY`, with 1.6 million videos, two minutes after the return.
The demotion queue grew from 47,600 to 70,800 replicas, because demotion waits without a region, and was down to 92 by then. In the window of the return, hot p99 was 1,065 ms, and the bare server's 249.

## 2,400 nodes: no failed read, at 0.57 of the earlier cost

Each of 180 machines ran 13 or 14 nodes at `GOMAXPROCS=2`. The build had both fixes and the bound on connections of ecd5655. The mix ran at 600,000 reads/s for 70 s, and one machine was killed after 20 s.

| | This run | Target | [Earlier](runs-machines.md#2400-nodes-at-600000-reads-a-second), on other machines |
| --- | --- | --- | --- |
| Failed requests, of 42 million | 0 | No hot read | 0 |
| Hot p99 by region | 95, 135, 76 ms; 164 in the worst window | 50 | 63 in the worst window |
| The bare server's p99 | 77, 158, 59 ms | | Not measured |
| Cold p99 by region | 406, 438, 401 ms | 200 | 244 to 260 |
| CPU per read | 317 µs | 279 | 558 |

The mix was steady, and 4.1% of its reads rebuilt. Seven of the 60 generators lagged, and all are included. The hosts withheld 0.7 of the median server's 6 cores, and 3.2 of the worst.

**The hot tail is again that of the machines:** 0.9 to 1.3 times the bare server's.

**The cold tail is partly the product's.** Of 8,134 logged slow rebuilds, 6,825 had waited for admission. **Wrong guess:** the first form of the window's fix applied only above 267 hits a second, and these nodes had about 170.
It now applies from 5 hits a second. A unit test covers that, and no run on machines does.

**The cost is that of nearly idle processes.** At 250 reads/s a node handles almost every message in a wake-up of its own. System calls took 38% of four nodes' profiles, and the Go scheduler 9%.
One node's cache missed 31% of its reads, against 16% among 198 nodes, because each cache sees a twelfth of the reads.

| Other figures of this cluster | |
| --- | --- |
| `status`, idle and without delays between regions, three times | 0.95 to 1.08 s |
| `status` under the load, with the machine down | 4.0 s, so the target of 2 s is missed there |
| `cluster set`, from its start until the last of 2,386 running nodes had applied it | 1.9 s |
| After all nodes had started together | One machine's 14 nodes opened 20 connections a second each for 80 s, on under one core in all |
| An idle node after that | 1,745 connections, 79 goroutines and 125 MB |
| Uploading 600,000 videos, without delays between regions | 16 s, and the policy had demoted them 20 s later |
