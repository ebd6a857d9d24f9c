# The main job at full size, with slow machines avoided

## Questions

No run [on 42 machines](tail-on-machines.md) counted, because the generators' hosts withheld too much. One machine has no tunnel and no host of its own, so it answers none of these:

1. **At which load per machine, and with how many cores, does a bare server hold a p99 well under 50 ms, and does a generator keep its steal time under 15%?** That sizes the large run.
   Thirty servers are the fewest with a stripe of width 9 and a spare machine. Twelve generators, half with 4 cores and half with 8, compare the two sizes.
2. **Does a shorter wait for a batch of rebuilds cut the cold tail on machines,** where each further message costs the tunnel? The same small cluster answers this.
3. **Do 2,400 nodes hold the limits at 600,000 reads/s:** with a machine killed and another paused; steered, with a viral video; and with a region cut off? Only the full size has 50 cells, and 800 nodes for a client to choose from.

## Sizing, on 42 machines

Commit `e5dbb071` ran 390 nodes on 30 servers of 6 cores, with the [earlier settings](tail-on-machines.md#method) and 208,000 small videos. **Each row is one run.** The cluster cost 64 core-hours, of which a mistake in the start script took 24.
Beside each run, every generator asked a bare Go server on its region's machines for 8,300 bytes, 20 times a second. *Counted* leaves out the windows in which a generator's host withheld over 15% of its cores.

| Run | Reads/s per server; per generator | Hot p99: all; counted; worst counted window | Cold p99: all; counted, by region | The bare server's p99, by generator | Upload p50; p99 | µs per read |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 reads/s for 30 s | 1,667; 4,167 | 31; 8 to 10; 12 ms | 141; 127 to 131 ms | 8 to 81 ms | 174; 279 ms | 616 |
| 100,000 for 40 s | 3,333; 8,333 | 48; 18 to 23; 25 | 186; 164 to 176 | 18 to 139 | 201; 438 | 354 |
| The same, with a third of the batch interval | The same | 131; the run does not count | 242 | 20 to 377 | 201; 463 | 347 |
| 100,000 in two regions for 50 s, with the third cut off for 25 s, in that build | 5,000; 12,500 | 77; 22 to 23; 27 | 223; 182 to 191 | 16 to 142 | 203; 729 | 308 |
| Steered for 60 s, with a viral ramp to 33,000, a machine killed and one paused | Up to 4,444; 11,111 | 143; the run does not count | 252 | 27 to 279 | 199; 455 | 249 |

No request failed, and all 200,000 cold videos then read back exactly through the region that had been cut off. The runs that count were too short for a steady state, which needs 60 s.

1. **Six cores per server are enough, where four were not.** The nodes and the network take 2.7 of them, and the tunnel's thread 0.7. Cold p99 fell from 250 to 186 ms, on other hosts and with one later change.
   The counted limits also hold at 5,000 reads/s per server.
2. **Larger generators do not help.** Steal time is a share that depends on the host: two generators of each size lost 20 to 33% of their cores, while using 1.3 to 1.8. So a run needs many generators, of which a third will be left out.
3. **The bare server's tail does not fall with the load** on such a generator, which had 48 to 81 ms at half the rate. On the others it was 8 to 17 ms.
4. **A shorter batch interval gains nothing.** The median cold read took 116 ms with either, because at this rate most batches leave early. It was not committed.
5. **With two of 30 machines down, demotion stops for most groups,** because four fifths of them have both. The queue grew from 7,500 to 43,700 replicas in that run. Among 180 machines, about 2% of the groups have both.
6. Steering lets a video's second reader find it in its holder's cache, so only 69% of the cold reads of this small library rebuilt.

The first request for 255 machines found none free, and cost 75 core-hours. By the first conclusion, 126 servers and 54 generators can carry the rate.

## 2,400 nodes on 126 machines

Commit `0ef6af80` ran 19 nodes on each server of 6 cores, with 54 generators of 4 cores and 818,000 small videos. The cluster was held for 15 minutes, or 244 core-hours. **Each row is one run of 60 s.**
In A to C, one machine's nodes were killed after 15 s, and another's were paused after 35 s. No read returned a wrong byte or a `404`.

| Run | Reads/s | Hot p99: all; counted; worst counted window | Cold p50; p99: all; counted | The bare server's p99: best; median generator | Failed | Demotions per upload; their queue |
| --- | --- | --- | --- | --- | --- | --- |
| A: the standard mix | 600,000 | 754; 176; 365 ms | 238; 2,359; 1,622 ms | 86; 209 ms | 0.43%, nearly all unsent | 0.92; 94,000 to 161,000 |
| **B: the same** | 360,000 | 125; **33; 42** | 131; 291; **231** | 53; 171 | 16 of 21.6 million | 0.87; 32,000 to 73,000 |
| C: steered, with a viral ramp to 120,000 | 360,000 | 729; the run does not count | 119; 705 | 44; 101 | 0.5%, nearly all of one generator | 0.83; 24,000 to 32,000 |
| D: two regions, with the third cut off for 30 s | 270,000 | 120; **36; 51** | 129; 352; **303** | 51; 70 | None | 0.96; 20,000 to 44,000 |

- **The hot limit holds at 360,000 reads/s, in every counted window of B,** where a bare server's p99 was never under 53 ms. That is the first run of this size to hold it. A third of the generators' windows were left out.
- **The cold limit and the steady state are missed in every run,** and D misses its limits of 50 and 300 ms by 1 and 3 ms. Its cold p99 was 447 and 365 ms in the windows of the cut and of the return, and 184 to 240 in the others.
- In C, 24 generators never lost over 15% of their cores. They had no failure, and all but one had a hot p99 of 22 to 35 ms, a viral one of 20 to 33, and a cold one of 190 to 221. One generator lost up to 76%, and had nearly all failures.
  Only 3.4% of C's reads rebuilt, and the viral video's rebuilds were not counted apart.
- After D, all 800,000 cold videos read back exactly through the region that had been cut off, as did 5,000 that were uploaded across the cut. The mix's own uploads were read only in their first seconds.
- `status` took 1.2 s after D, and found none of 1,154,644 videos degraded. Just after A and B, with a machine still paused, it did not answer within the 10 and 6 s that it was given.

### Where the time goes

The percentages are of the mean server's cores until the 90%, from `phases report`. The limit is that of `bench/floor --rate 4500` or `7500 --miss 0.2`, whose 30 nearly idle processes then serve 150 or 250 reads/s each.
On one of these machines it took 216 µs per read at the lower rate, in one run, and 138 and 145 at the higher, against 30 to 36 on busy cores. It has no uploads or demotions, and no tunnel.

| Phase | Limit; used | Half; 90%; all finished | Nodes | Network | Disk | Steal | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload of the library, with no delay between regions | Not measured | 32; 43; 57 s | 38% | 22% | 3% | 13% | 24% | Their threads waited 1.5 times as long for a core, with the same work |
| A | 85; 260 cores | 60 s by schedule | 34% | 31% | 3% | 12% | 21% | The tunnels, see below |
| B | 78; 200 cores | The same | 26% | 27% | 3% | 14% | 30% | The tenth with the most steal time lost 49% of its cores, and the worst machine 70% |
| C | 78 or more; 167 cores | The same | 22% | 25% | 3% | 14% | 36% | The same tenth lost 49% |
| D, of the 31 servers whose samples cover it | Not measured; 145 cores | The same | 19% | 19% | 2% | 10% | 50% | That tenth lost 34% |

| Mean time of a read in B | Generator | Network | Node's queue | Peers |
| --- | --- | --- | --- | --- |
| Hot | 1.2 ms | 11.7 | 0.3 | 1.1 |
| Hot, the slowest 4%, from 50 ms | 15.5 | 95.2 | 1.1 | 5.1 |
| Cold | 2.5 | 11.6 | 0.3 | 118.9 |

### What binds

**The machines' tunnels bind the rate.** In A, a sampled server's tunnel thread was 85% busy, and a second process of the platform took another 0.8 cores. A hot read spent 36 ms in the network and 3 ms in its node's queue.
Half of the generators saw a bare server's p99 of over 200 ms.

**Wrong guess:** that 5,000 reads/s per server would hold, as on 42 machines. Here 4,760 did not, and the tunnel was still 80% busy at 2,860. Its cost probably grows with its peers, since each packet then travels alone; that was not measured.
At B's load per machine, the full rate needs 210 servers and 90 generators.

**The nodes take 2.6 times their floor.** At 150 reads/s, a node's CPU time hardly depends on its load: 0.083 cores in B, and 0.108 in A. A profile on 42 machines had 37% in system calls, and 18% in the goroutines of uploads, demotions and other background work.

**The cold tail is about ten one-way hops among slow machines.** The median leaves 70 ms of the limit, and one round trip to a bare server had a p99 of 53 ms or more. Steering removes a round trip, and with it 12 ms of the median.
Even the floor's own cold p99 was 165 to 196 ms there, without any network. Untried: a second resolver for a slow small rebuild before its limit, and more spare shards while many machines are slow.
