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
