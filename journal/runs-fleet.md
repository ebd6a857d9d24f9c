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
which the window took for a full link. It allowed for waits for a core only on the node itself. Now it also does so for any small rebuild while the node has a hot load, because its peers have that load too.
A floor under the window was the other option. It would have left the hedges off, which the same signal disables. Large operations keep the old rule, because they can fill a link.

**A rebuild asked holders that it knew to be slow,** in the order of their slots, and waited for them if there were more than three. The slow holders of other regions now come last.

Before both, 7,134 of 31,393 logged slow rebuilds had waited for admission, and afterwards 0 of 5,320. **The median and the failures of cold reads hardly changed,** and the second fix was not measured alone.

### A region lost during demotion

One generator uploaded 12,000 further videos from before the cut until after the return, and left them to the policy. Afterwards **all 830,000 videos of the libraries read back exactly,** those 12,000 through the region that had been lost.
The mix's own uploads were read only during their first 10 s. `status` was `HEALTHY`, with 1.6 million videos, two minutes after the return.
The demotion queue grew from 47,600 to 70,800 replicas, because demotion waits without a region, and was down to 92 by then. In the window of the return, hot p99 was 1,065 ms, and the bare server's 249.
