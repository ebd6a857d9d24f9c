# Runs behind the figures of release 0.1.0: many machines, and real TCP

These runs, with their commits and their missed targets, were the manual's scaling page.

Coralreel has run as 2,400 nodes on 120 and on 219 virtual machines. It started in 10 s, returned no wrong byte, and lost nothing
when a region and two more machines were destroyed during uploads. Background cost per node is flat from 300 nodes on.
**At 2,400 nodes it did not reach 600,000 reads a second, and it met the latency limits at no rate.** At 600 nodes it met them.
[scale](scale.md) has the bottlenecks that these runs found.

## Runs on separate machines

| Run | Commit | Servers, with 4 cores and 16 GiB | Generators, with 3 cores | Cold videos |
| --- | --- | --- | --- | --- |
| A | 326121f | 120, with 20 nodes each | 18 | 480,000 |
| B | 17f6b2f | 30, with 20 nodes each | 6 | 120,000 |
| C | d78c4ac with two later fixes, and cells of 80 nodes per region | 219, with 10 or 11 nodes each | 36 | 10,000,000 |

The machines were AMD EPYC guests, 80 ms apart between regions, with an MTU of 60,000. Each one's traffic passed through a single-threaded tunnel on its own cores.
Videos had a mean of 8.3 KB and were in the page cache. Nodes ran with `GOMAXPROCS=2`, `heat.half_life=8s`, `cache.memory_bytes=32MiB` and
`repair.bytes_per_second=512KiB`. Each generator ran [`coralreel bench`](../bench/README.md#several-machines), which verifies every byte.

Every row is a single run. **The hosts were shared and uneven:** in run A the median server lost 1% of its CPU time to its host, and the worst three 21 to 52%.
A generator that falls behind its schedule counts that as latency.

### Standard mix

The target is 600,000 reads/s for 5 minutes, with hot p99 under 50 ms and cold p99 under 200 ms. About 5% of the reads rebuilt.

| Run | Nodes | Reads/s | Length | Failed | Hot p50, p99 | Cold p50, p99 | Reads per CPU-second of the nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B | 600 | 24,000 in two regions | 50 s | 0 | 2.5 ms, 13 to 22 ms by window | 109 ms, 135 to 148 ms | 1,260 |
| A | 2,400 | 60,000 | 140 s, with the faults below | 3 of 8.4 million | 3.4 ms, 54 ms | 116 ms, 356 ms | 660 |
| A | 2,400 | 120,000 | 30 s | 0 | 5.4 ms, 92 ms | 123 ms, 340 ms | 1,139 |
| C | 2,400 | 150,000 | 5 min | 0.011% | 6.2 ms, 299 ms | 116 ms, 582 ms | 889 |
| C | 2,400 | 330,000 | 20 s | 1.05%, nearly all unsent | 25 ms, failed | 207 ms, failed | 1,310 |

Run B's medians include its cut. At 60,000 reads/s, run A had 141 uploads a second; demotions rose to the same rate, and their queue then stayed at 20,000 replicas.

| Run A, of the servers' 480 cores | Idle | 60,000 reads/s | 120,000 reads/s |
| --- | --- | --- | --- |
| Nodes | 5.8 | 96 | 106 |
| Tunnels | 1.6 | 46 | 58 |
| All work inside the guests, monitoring included | 27 | 211 | 240 |
| The 9 controllers | 0.5 | 0.4 | 0.4 |
| Median machine, measured from outside, generators included | | 72% | 66% |
| Connections per node | 99 | 1,300 to 1,500, still rising | 1,700 |
| Resident memory per node | 61 MiB | 150 MiB | 200 MiB |

What limits it:

- **Throughput: CPU.** Extending run C, 600,000 reads/s need about 840 busy cores, a quarter of them for the tunnels.
- **Hot latency: late generators and starved servers.** Over the 13 generators whose own lag was under 10 ms, a subset chosen after the run, hot p99 at 60,000 reads/s was 31 ms.
- **Cold latency: probably the starved servers.** A rebuild waits for 15 holders and two relays, and replaces a slow one that still answers pings only after 150 ms or more.
- **Reads per core: the low rate per node.** The target is 80% of the figure for 30 nodes, which was 2,234 with the limits held (commit 00fda45, 667 reads/s per node).
  **Missed:** run A reached 51% of it, at 50 reads/s per node, where nearly every message wakes an idle process. The 30 nodes gave 557 at 83 reads/s per node, with three times the share of rebuilds.

### Faults and events

| Event | Run | Target | Result |
| --- | --- | --- | --- |
| All processes start at once | A | Serving within 2 minutes | Met: 9.9 s, when empty. In run C, 11 to 16 s with the library. |
| A map change | A | On every node within 5 s | Met: 3.1 s from the start of the command |
| A delete of a video in all 2,400 caches | A | `410` everywhere within 5 s | Met: 1.5 s, twice, polling included |
| A machine killed for 20 s, and later another paused for 20 s, at 60,000 reads/s | A | Hot p99 under 50 ms in every region and 10 s window | **Missed in 2 of 8 windows:** 61 and 57 ms at the onset of each, otherwise 41 to 49 ms. It was 64 to 87 ms before. Cold p99 was up to 660 ms with the pause. |
| The killed machine restarts under that load | A | | Its 20 nodes served after 18 s. Cold p99 was up to 1,010 ms meanwhile. |
| A step from 0 to 120,000 reads/s of one cold video | A | One rebuild per region | Met: 3 rebuilds, by the nodes' counters, and no failure |
| | | p99 under 50 ms after the first second | **Missed in one region:** 19, 44 and 170 ms. The generators lagged by 170 ms. |
| A ramp to 200,000 reads/s in 60 s, on top of 100,000 | C | Hot p99 under 50 ms | **Missed:** 950 ms. The rate was reached, but the generators fell behind, and 0.17% of hot reads failed. |
| A region cut off for 40 s, with 24,000 reads/s in the other two throughout | B | Uploads continue | Met: no upload and no read failed. Upload p99 was 1.2 s for 20 s. |
| | | Cold p99 and cross-region bytes within 1.25 times | **Missed in the first 10 s:** 373 ms. Then 129 to 135 ms against 135 ms, and 4.6 MB/s against 5.5. |
| | | No stampede when it returns | **Missed for 10 s:** packets doubled, hot p99 was 122 ms and cold p99 893 ms. Nothing was shed, and the next window was normal. |
| A region and two more machines destroyed, during 960 uploads and 300 demotions a second | A | Every acknowledged video reads back | Met: all 42,460 uploads, 8,777 of them acknowledged afterwards, and all 486,000 videos of the library |
| The same, without uploads | C | | Met: all 10,033,000 videos |

## Background cost on one machine

`coralreel dev up --nodes-per-region N` at commit 90f1fa3, on a heavily shared AMD EPYC guest. Idle figures are means over 60 s, and a message is a TCP data segment sent.

| | 30 nodes | 300 nodes | 900 nodes |
| --- | --- | --- | --- |
| Cores, and time until ready | 8, 1.3 s | 8, 20 s | 16, 37 s |
| Idle node: CPU | 0.25% of a core | 0.25% | 0.22% |
| Idle node: resident memory, of which private | 46 MiB, 15 MiB | 53 MiB, 22 MiB | 55 MiB, 26 MiB |
| Idle node: connections | 61 | 123 | 121 |
| Idle node: messages a second | 3.9 | 3.6 | 4.3 |
| Each of 3 controllers: CPU, resident memory | 1.6%, 44 MiB | 2.3%, 50 MiB | 3.6%, 80 MiB |
| Controller: connections, messages a second | 47, 30 | 152, 126 | 917, 424 |
| CPU per read of the mix at 1,000 reads/s in all, idle cost included | 783 µs (6% rebuilt) | 2,380 µs (8% rebuilt) | 6,181 µs (7% rebuilt; 32 cores, commit 253a443) |

A node is connected only to its [cell](../docs/membership.md#cells), which has 10 nodes per region in the first column and 16 in the others.
An idle node of run A used 0.24% of a core. A controller's load grows with the nodes that send it heartbeats.
Under load a gateway also connects to the owners in its whole region, and closes such a connection after ten idle minutes.

**900 local nodes need the whole machine.** With all 32 cores they were ready in 19 s, and held every limit of the mix at 1,000 reads/s for 20 s: hot p99 10 ms, cold p99 104 ms.
On 16 shared cores a node did not answer `/metrics` within 20 s after the mix.
On 8 they started in 66 and 118 s, and after the slower start stayed congested and refused uploads.

The [planner](cell-size.md) creates a map of 2,400 nodes with mixed weights in 50 to 58 ms, and of 10,002 in 228 ms (`go test -bench CreateMap ./internal/core/placement`, on a shared machine).
Every node's bytes per unit of capacity are within 3.3% of the cluster's mean, and within 2.6% of its region's. Slots stay in their cell,
so a later change can leave more: 7.1% in the tests, after two nodes of 720 failed.
[runs-operations](runs-operations.md#the-local-store) has the figures of a node with 34 million fragments.

## Real-size videos

The latency of a read is to its first 256 KiB, and its target is 1.5 round trips, or 120 ms, at p99. Samples are 50 to 180 reads, so p99 is nearly the maximum.
**The target needs the [TCP settings](../docs/deployment.md#tune-tcp).** [real-size](real-size.md#6-real-tcp) has each change by itself.

### Real TCP on one machine

30 nodes on an idle 8-core AMD EPYC guest, in the page cache, with 80 ms and an MTU of 1500 between regions. The delay line has no limit on bandwidth.
The ranges cover three guests, at commit 7e98475 and 12 cold reads a second.

```sh
go build -o bin/ ./cmd/coralreel ./bench/delayline
export PATH=$PWD/bin:$PATH CORALREEL_HEAT_HALF_LIFE=1s CORALREEL_CACHE_MEMORY_BYTES=32MiB
export SYSCTL_FILE=deploy/sysctl/60-coralreel.conf ROUTE_OPTIONS='initcwnd 32 initrwnd 32 congctl cubic'
bench/delayline/cluster.sh cluster coralreel bench prepare --size real --hot-videos 0 --cold-videos 160 --library real.library
bench/delayline/cluster.sh cluster coralreel bench --size real --workload cold --rate 12 --library real.library
```

| | Linux's defaults, CUBIC | With the sysctl file | With the route options too |
| --- | --- | --- | --- |
| Cold p50 | 170 ms | 87 ms | 87 to 88 ms |
| Cold p99 | 176 to 180 ms | 92 to 95 ms | **92 to 95 ms** |
| Cold p99, one region killed | 172 to 180 ms | 92 to 93 ms | **90 to 93 ms** |
| Cold p99, in the first seconds after a start | 176 to 184 ms | 180 to 193 ms | 95 to 99 ms |
| One cold read of 60 MB, to the last byte | 1.0 to 1.5 s | 0.7 to 1.5 s | 0.7 to 1.3 s |
| One upload of 60 MB | 1.2 to 2.0 s | 0.6 to 1.7 s | 0.6 to 1.7 s |

With tuned hosts an upload takes 0.6 to 0.8 s on connections that have carried one before, and is otherwise in slow start. One plain connection with Linux's defaults takes 1.4 to 2.0 s.
With 0.1% of packets lost, an upload takes 0.6 to 1.8 s; with 0.3%, cold p99 is 167 to 173 ms.
Later commits ran only on a shared machine, just after a start: cold p99 was 111 to 256 ms, and 92 to 141 ms without huge pages in the heap, which release 0.1.0 uses only from 200 reads a second. When the delay line was starved of CPU, reads timed out.

### Separate machines

30 guests with 2 cores and one node each, with all TCP settings, an MTU of 1500 and **200 disk operations a second**. During the cold reads the page cache was dropped
every 2 s. Three generators sent real-size requests, while three others read small hot videos. One run, with the changes up to commit 5b8f579, so uploads used CUBIC.

| | Rate | p50 | p99 |
| --- | --- | --- | --- |
| Cold reads | 4/s | 103 ms | **418 ms: missed** |
| Uploads, with a mean of 8.3 MB | 2/s | 664 ms | 2,032 ms |
| Hot reads meanwhile | 1,500/s | 3.3 ms | 9 to 14 ms in the worst region and window; 62 ms for less popular videos before the bulk traffic |

No request failed, and 0.31 bytes crossed regions per cold byte served. The cold tail was not isolated; each rebuild took 168 disk operations, index included, against about 50 otherwise.
One cold read of 60 MB took 2.3 to 3.1 s. **Single uploads do not fill these links:** 60 MB took 2.3 to 5.3 s, and up to 14 s just after a restart. A guest's tunnel
loses packets and carries 60 MB/s, and the gateway sends four copies.

### Viral videos

A cold 56 MB video, stepped to 20 reads a second on 30 local nodes and 8 cores, was rebuilt once per region. Its p99 after the first second was 24, 24, 103 and 311 ms in
four runs, against a limit of 50 ms. **Missed in two**, in which the generator itself lagged by 34 and 162 ms.
