# Runs on separate machines

## Problem

Every change of the read path had been measured on 30 nodes that share 8 cores. A node with its own machine has other costs, and the tails at 600,000 reads a second were
marginal ([runs-scale](runs-scale.md)). These runs use `bench/machines.sh`, so that they can be repeated.

## Method

The machines were virtual, on shared hosts, 80 ms apart between regions and 2 to 3 ms inside one, with an MTU of 60,000. Each one's traffic passed through a tunnel process on its own
cores, which is not counted as cost. Their processors differ by up to a factor of 2. Nodes had `heat.half_life=2s`, `cache.memory_bytes=64MiB`, the shipped sysctl file and
plain HTTP towards clients. Videos were in the page cache. **Every figure is a single run.**

## One cell: 48 servers and 18 generators, with 3 cores each

| Small mix, 150,000 reads/s, 4.5% rebuilt | µs per read | Hot p99 | Cold p99 | Demotion queue |
| --- | --- | --- | --- | --- |
| First cluster, 40 s: 5a20041 | 155 | 14 ms | 150 ms | 21,100 to 26,700 |
| Then 0.2.0 | 140 | 20 ms | 164 ms | 26,500 to 28,200 |
| Second cluster, 60 s: 0.2.0 | 139 | 23 ms | 164 ms | 24,800 to 26,300 |
| Then f18302e, which coalesces wake-ups | 128 | 24 ms | 162 ms | 24,300 to 27,300 |

No request failed, and demotions matched uploads within 2%. The last run is not steady by the rule, because its queue grew by 12%. **The target of 100 µs is missed.**

**Wrong guess: that the local gain would carry over.** Here a node uses under half of one core, so nearly every request wakes a thread. System calls took 36% of the profile of 5a20041, the Go
scheduler 19%, and allocation 3%. Health probes were 1% of the generators' requests.

| In one run of 20 s | Machines | CPU-seconds: mean, range |
| --- | --- | --- |
| Default | 30 | 9.6, 7.4 to 11.6 |
| `GOMAXPROCS=2` | 6 | 8.8, 7.6 to 10.8 |
| `GOMAXPROCS=1` | 6 | 8.3, 7.2 to 9.5 |
| One thread that polls every 2 ms | 6 | 6.6, 5.1 to 8.4 |

So coalescing became the default for a busy node. At f18302e it was mostly on in only 7 of 24 nodes. Those used 23 to 32 CPU-seconds, against a mean of 42 for 24 nodes without it.

| f18302e | Hot p99, worst region and window | Result |
| --- | --- | --- |
| Step from 15,000 to 150,000 reads/s, after a restart | 35 ms | **Missed:** 0.18% of cold reads were shed, all in one region |
| The same for 70 s, half of the nodes without coalescing | 113 ms | **Missed.** No failure; one generator lagged by 40 ms, and the other five of its region had 13 to 23 ms |
| Viral ramp to 150,000 reads/s | 26 ms | All limits held |
| Moving peak | 37 ms | All limits held |
| 100,000 reads/s in two regions; a node paused, and a disk limited to 200 operations a second | 18 ms | No failure |
| The same load; the third region cut off for 20 s | 18 ms, and 37 ms at its return | No failure. In the first window cold p99 was 344 ms, and upload p99 795 ms |
| 12,000 reads/s, for 15 s | 9 ms | 612 µs per read |

| Real-size cold reads, 60 a second, no cache | GB per CPU-second | 0.2.0 | First 256 KiB: p50, p99 | 0.2.0 |
| --- | --- | --- | --- | --- |
| 5a20041; 900 videos, so only 76% rebuilt | 0.112 | 0.092 | 17, 56 ms | 17, 51 ms |
| f18302e; 2,700 videos, 92% rebuilt | 0.111 | 0.086 | 17, 60 ms | 15, 59 ms |

**The target of twice 0.2.0 is missed, at 1.3 times.** A node used a tenth of a core. System calls took 31%, the scheduler 17%, AES 11%, copies 8% and BLAKE3 6%, so the
number of messages and wake-ups per megabyte limits it. Beside the second run, a bare server that sent the same messages had a p50 of 16 to 20 ms, and a p99 of 40 to 117 ms by region.
After the library's upload, 216 videos at a time, the largest node had 1.2 GB resident, against 0.46 GB for 0.2.0. The cause was not isolated.

## Several nodes per machine

| Commit | Machines | Nodes | Reads/s per node | µs per read | Hot p99 | Cold p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 153b75c | 30 with 4 cores | 399 | 188 | 484 | 47 ms | 270 ms |
| 5a20041 | 48 with 3 cores | 480 | 250 | 372 | 170 ms | 1.2% shed |
| f18302e | 30 with 8 cores | 2,400 | 13 | 2,139 | 82 ms, with 55 ms of lag | 180 ms |

The second cluster was saturated: the tunnels and the kernel cost as much as the nodes. So the run of 2,400 nodes got larger machines.
In the third, each generator parsed the metrics of all nodes on all its cores, which probably caused the lag. It now parses on one.

## Two failed machines in one cell stop its demotion

On 30 machines, which are one cell, one was killed and another paused. The demotion queue then grew from 8,200 to 45,700 replicas: 25 of 27 fragments do not survive
a region and two more machines, so demotion waits until `repair.delay` moves the slots. That is the durability rule, and it stays.
