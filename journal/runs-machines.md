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
| Third cluster, 60 s: b73d827, which resumes coalescing after 1 s | 114 | 17 ms | 162 ms | 26,800 to 25,900 |

No request failed, and demotions matched uploads within 2%. The run of f18302e is not steady by the rule, because its queue grew by 12%. **The target of 100 µs is missed.**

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

The shedding followed only the latency of lookups, which a slow host raises too. It now also requires that the gateway waits for cores.
At b73d827 the step held every limit, at 25 ms, and so did the moving peak, at 14 ms. **The ramp missed in its last window, at 94 ms,** with no failure.
Its video had about 31 KB, where the earlier ramp's had about 3 KB, so each generator's tunnel carried over 200 MB/s. That is the probable cause; no run without coalescing was made to check it.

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

## 800,000 reads a second on 180 machines

Commit 99d5688; 180 servers and 75 generators with 4 cores each; 800,000 cold videos. The mix ran at 600,000 reads/s for 5 minutes. One machine was killed at 30 s and one paused at 60 s.
At 90 s a third got 20 ms of delay and 200 disk operations a second. They were chosen in different cells, because of the previous section. From 150 s to 210 s a viral video rose to 200,000 reads/s, and stayed.

| 204 million reads | Without the one generator that lagged | With it |
| --- | --- | --- |
| Hot p99 by region | 29, 31, 35 ms | 29, 176, 35 ms |
| Windows in which a region's hot p99 was over 50 ms | **4 of 30,** at 51 to 56 ms | 26 of 30, up to 1,442 ms |
| Cold p99 by region | 176, 184, 193 ms | 176, 303, 193 ms |

**The limit for every window is missed.** Three of the four windows were the first ones, before any fault; the fourth was at the viral peak. No fault cost a window of hot reads.
The bottleneck was not isolated. At the peak the servers were half idle, a tunnel used up to 0.66 of its one thread, and the host took up to 1 core of a server and 2 of a generator.

A read cost 139 µs, and 4.4% of the mix's reads rebuilt. There were 434,000 demotions for 420,000 uploads, and the queue went from 111,000 to 114,000 replicas. Of 11,500 failed requests, a generator could not send 7,200,
and nodes shed 4,000; 0.05% of the cold reads failed.

## A region lost, and its return

The same cluster then served 400,000 reads/s in two regions for 100 s, and the third was cut off for 40 s of them. By a mistake in the schedule of faults, the three failed machines had not been restored.

No read of 40 million failed, and 59 of 93,000 uploads did. Without the 2 of 50 generators that lagged, **hot p99 stayed under 50 ms in every window:** 22 ms at the cut, and 32 ms at the return.
With them it was 61 ms in one window, before the cut. In the window of the cut, cold p99 was 352 ms and upload p99 893 ms. Demotion waits without a region, so its queue grew from 48,000 to 77,000.

## 2,400 nodes at 600,000 reads a second

Commit b73d827; 180 servers with 8 cores and 13 or 14 nodes each, at `GOMAXPROCS=2`. The run lasted 70 s, without a viral video, and one machine was killed in it.

None of 42 million reads failed, no generator lagged, and the mix was steady. **The latency limits are missed:** hot p99 was 55 to 63 ms in the worst region of each window, and cold p99 244 to 260 ms by region.
The nodes served 1,792 reads per CPU-second. That is 110% of the 1,635 of 48 nodes at the same rate per node, against a target of 80%. Those 48 ran f18302e on three processors each.

The probable bottleneck is each machine's tunnel, whose one thread was 76% busy on average and up to 88%, while half of the machine was idle. The median hot read took 7.2 ms instead of 5.1,
and the median cold read, which crosses several tunnels in turn, 137 ms instead of 125.
