# Where the slowest hot reads spend their time on separate machines

## Question

On 180 machines, hot p99 was 56 ms while the servers were half idle, and the cause was [not isolated](runs-machines.md). On one machine it is 7 to 8 ms.
**Is the time of the slowest 1% spent in the node, in the generator, or between them?** One machine cannot answer that, because it has no network,
and its nodes never wait for a host. The answer decides whether the node needs a change before a run at the brief's size.

The target is 600,000 reads/s and a viral 200,000 on 400 cores. The smallest fleet with that load per core and a whole cell has 30 machines with 2 cores, at 90,000 and 30,000 reads/s.

## Method

Commit 340e410 ran on 30 virtual machines with 2 cores, and 12 generators with 3, with the settings of the [earlier runs](runs-machines.md#method). No machine was failed.
Beside each run, every generator asked a bare Go server on seven of its region's machines for 8,300 bytes, 100 times a second. **Every figure is a single run.**
One generator was missing from the first run, because its library's upload had been refused.

## Result

| Reads/s | Hot p99 by region | The bare server's p99, by generator | Hot reads of 50 ms or more: generator; network; node's queue; peers and disks | Cold p99 by region | µs per read |
| --- | --- | --- | --- | --- | --- |
| 82,500 for 80 s, and a viral ramp to 27,500 | 70 to 95 ms | 22 to 88 ms | 23; 46; 17; 0.2 ms | 303 to 401 ms | 98 |
| 90,000 for 30 s | 35 to 73 | 20 to 94 | 12; 36; 24; 0.2 | 295 to 549 | 103 |
| The same, with the nodes at nice -10 | 38 to 64 | 26 to 80 | 8; 29; 39; 0.3 | 303 to 447 | 103 |
| 45,000 for 30 s | 25 to 48 | 13 to 53 | 9; 46; 11; 0.7 | 225 to 274 | 144 |

**The hot tail belongs to the machines.** A server that does no work had the same p99, region by region. At 90,000 reads/s the median node used 0.32 of its 2 cores, and the machine's
tunnel and kernel took another 0.55. The host withheld 0.21 cores from the median server and 1.23 from the worst, where a timer of 10 ms fired 23 ms late at p99.
The node's queue is the time for which its loop had no core. A higher priority did not shorten it.

**The cold tail belongs to the product.** Three machines were the slowest peer in 400 of 547 logged slow reads. The host withheld 0.7 and 1.2 cores from two of them, and the third needed 1.6 times the median CPU time.
Each remained the resolver of a tenth of its region's cold reads, and made rebuilds wait for admission for up to 1.7 s, while the other nodes had idle cores.
So one slow machine set the cold p99 of its region.

**Wrong guess:** that the wait between polls, or a pause of the node, would show among the slow hot reads. The mean hot read waited 2 ms in the node.
