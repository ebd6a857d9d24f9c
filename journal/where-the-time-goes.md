# Where the time goes

**These runs are not of the full size, which is 2,400 machines.** The largest hardware at hand was one AMD EPYC guest with 32 cores and 128 GiB, which ran nothing else.
Each node process counts as a machine. Unless a row says otherwise, 60 nodes shared 16 cores and stored on tmpfs, and the generators and the 80 ms between regions had the other 16.
The build was 0.6.0 before its release. [`bench/phases.sh`](../bench/README.md#phases-and-their-tails) took the figures, and a range is that of the runs. No read returned a wrong byte or a `404`.

**The small mix takes 2.0 to 2.3 times the CPU time of its floor, and the real-size mix about 4.6 times. The nodes are busy, and no phase has a long tail unless it is overloaded.**

## The table

The main job is the standard mix for 60 s, with a node killed after 10 s. Its two rows are bold. Times are in seconds.
The four columns of shares cover the mean node's time until 90% had finished. A node's fair share of the cores is 27%, or 2% among 900. It sleeps for the rest.

| Phase | Runs | Limit | Half had finished | 90% | The last | Tail | On a core | Sending, of that | In `fdatasync` | Waiting for a core | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | 6 | Not measured | 1.4 to 2.6 | 1.7 to 2.9 | 1.7 to 2.9 | 0 to 0.3 | 13 to 16% | 6 to 8% | 0% | 29 to 39% | Not resolved |
| Preload, 126,000 of 8 KB | 3 | 5.0 | 18.3 to 41.1 | The same | The same | 0 | 21 to 24% | 17 to 19% | 0.4% at most | 80 to 92% | Not resolved. The host slowed all nodes in the run of 41 s |
| Their demotion | 8 | Not measured | 9.8 to 14.0 | 10.5 to 19.7 | The same | 0 | 4.5 to 6.6% | 3 to 7% | 0% | 6 to 11% | Not resolved |
| **8 KB mix, 150,000 reads/s** | 3 | **17 to 20** | 60.4 to 60.6 | The same | The same | 0 | 17 to 18% | 27% | 0% | 8 to 9% | The schedule ends for all at once. The busiest node had 1.07 to 1.09 times the mean CPU time |
| Preload, 844 of 8 MB | 6 | 5.6 | 16.4 to 22.5 | 17.0 to 23.6 | 17.0 to 23.8 | 0 to 0.2 | 19 to 21% | 8 to 11% | 0% | 17 to 29% | More work: 1.08 to 1.21 times the others' bytes |
| Their demotion | 6 | Not measured | 8.6 to 10.2 | 9.9 to 10.7 | 9.9 to 11.4 | 0 to 0.8 | 4.6 to 5.1% | 5 to 8% | 0% | 3 to 4% | Slightly more work: 1.02 to 1.15 times the replicas |
| **8 MB mix, 1,900 reads/s** | 3 | **8** | 60.1 to 60.5 | The same | The same | 0 | 16 to 23% | 27 to 32% | 0% | 10 to 36% | The schedule. The busiest node had 1.19 to 1.21 times the mean |
| 8 MB, only cold, 700 reads/s for 8 s | 3 | Not measured | 9.3 to 10.4 | 10.4 to 11.7 | 10.5 to 12.8 | 0.1 to 1.1 | 26% | 21 to 22% | 0% | 88 to 89% | Waiting: the cores were full. They had 1.00 to 1.07 times the others' reads |
| Repair after a region's return, 8 KB | 3 | Not measured | 0 | 2.2 to 2.8 | The same | 0 | 19 to 21% | 7 to 8% | 0.1% | 39 to 41% | A fault: they were in that region, and repaired 4 times the others' records |
| On ext4: preload, 106,000 of 8 KB | 1 | 4.2 | 15.5 | 15.6 | 15.7 | 0.1 | 25% | 15% | 94% | 128% | Not resolved |
| On ext4: 8 KB mix, 160,000 reads/s for 20 s | 1 | Not measured | 20.3 | 20.3 | 20.3 | 0 | 22% | 26% | 17% | 33% | The schedule |
| 900 nodes on 18 cores: start | 1 | Not measured | 36.4 | 36.5 | 38.5 | 2.0 | 1.0% | 7% | 0% | 8% | Not resolved: they used the same CPU time as the others |
| Their preload, 36,000 of 8 KB | 1 | 1.4 | 13.2 | 13.3 | 13.4 | 0.1 | 1.8% | 16% | 0.1% | 48% | Not resolved |
| Their demotion | 1 | Not measured | 9.0 | 9.1 | 9.6 | 0.5 | 1.0% | 12% | 0% | 12% | Not resolved |
| Their mix, 9,000 reads/s for 20 s, no fault | 1 | Not measured | 22.2 | 22.4 | 22.4 | 0 | 1.8% | 15% | 0% | 83% | Waiting: all 32 cores were full |

- A finish time is that of the first sample with the node's final count. Samples are 0.25 s apart, or 1 s during reads; among 900 nodes 2 s and 10 s. A shorter tail is not resolved.
- The waits for a core and for `fdatasync` are sums over a node's threads, so they can exceed 100%. Reads from a disk were not measured: every library fits in memory.
- The killed node is left out. It was the busiest of the quarter that one of the four generators samples.
- All nodes have the same cores, so **a slower machine cannot show here.** On separate machines [that was the cause of the tail](runs-fleet.md).

### How the limits were counted

An open loop lasts as long as its schedule, so a mix's limit is the least time in which the 16 cores could do the same reads. It is extrapolated from a measured unit cost.

| Job | Unit cost | Limit | The product's CPU time, over 16 cores |
| --- | --- | --- | --- |
| 9.0 million small reads | 29.9 to 35.7 µs in `bench/floor`, run after each mix at the same rate and nodes per core. It has no uploads or demotions | 17 to 20 s | 39 s, at 69.0 to 69.4 µs per read |
| 706 GB of real-size reads | Sending at 5.9 GB per CPU-second, and hashing the rebuilt 4.3% at 3.8 GB per CPU-second (`BenchmarkComputeDigest`, one run) | 8 s | 37 s, at 5.1 to 5.2 ms per read, in the two runs that held the limits |
| A preload | One round trip of 80 ms per upload, with 2,000 small or 12 real-size ones in flight. It is calculated, and ignores CPU time | See above | |

The 5.9 GB are the cheapest sending that was measured: the product's own, of one cached video. The bare `sendfile` server reached only 4.06 to 4.21 in three runs, so it is no lower bound.

## Single requests, and the limits of load

Latencies are p50; p99 in ms, to the first 256 KiB. A failure counts as infinite, so a cell has the failed share where that exceeds 1%. Runs under 60 s cannot show a steady state.

| Load, reads/s | Runs that held the limits | Cores busy | Hot | Cold | Upload | In time, per second |
| --- | --- | --- | --- | --- | --- | --- |
| **8 KB mix, 150,000, a node killed** | **3 of 3** | 67 to 68% | 3.1 to 3.6; 8 to 10 | 110 to 114; 135 to 147 | 186 to 191; 205 to 217 | All |
| 180,000, a node killed | 1 of 3 | 83 to 92% | 4.9 to 23; 16 to 2,621 | 126 to 332; 176, or 2 and 38% failed | 203 to 418; 244, or 2 and 26% failed | 96,000 to 180,000 |
| 260,000 for 10 s | 0 of 3 | 96 to 97% | 7 to 11; 186 to 389 | 195 to 303; 19 to 46% failed | 266 to 369; 9 to 36% failed | 237,000 to 247,000 |
| 160,000 on ext4 for 20 s, a node killed | 0 of 1 | 85% | 4.9; 28 | 129; 319 | 215; 430 | 159,000 |
| 150,000 for 15 s, a region killed beforehand | 2 of 2 | 56 to 63% | 2.3; 7 | 103; 116 to 117 | 180; 186 to 188 | All |
| Only cold, 30,000 for 8 s, caches of 2 MiB | 1 of 1 | Not measured | | 118; 197 | | 29,900 |
| Only cold, 45,000 for 8 s, without a warm-up | 0 of 2 | 84 to 87% | | 145 to 158; 5 to 6% failed | | 29,000 to 31,000 |
| Only cold, 90,000, likewise | 0 of 2 | 95% | | 786 to 901; 34 to 38% failed, mostly unsent | | 10,000 to 12,000 |
| A cold video of 4 KB, 400,000 at once | 1 of 1 | Not measured | 3.2; 8 | | | All |
| One of 60 KB, 300,000 at once | 0 of 3 | 79 to 83% | 688 to 1,376; about 2,400 | | | 13,000 to 17,000. The generators were the limit, and no read failed |
| 900 nodes, 9,000 for 20 s | 0 of 1 | 98% | 120; 1,098 | 459; 2,130 | 573; 2,556 | 3,400. The generators lagged by 0.9 s |
| **8 MB mix, 1,900, a node killed** | **2 of 3** | 63 to 64% | 1.4; 11 to 13 | 3.9; 19 to 22 | 197 to 207; 1,081 to 1,278 | All |
| Its other run | | 86% | 1.9; 38, and 0.6% failed | 8.4; 5% failed | 381; 7% failed | 1,883 |
| 2,600, a node killed | 0 of 3 | 91 to 96% | 2.3 to 4.0; 34 and 56, or 2% failed | 14 to 45; 2 to 18% failed | 475 to 1,606; 3 to 25% failed | 2,450 to 2,590 |
| 4,200 for 10 s | 0 of 3 | 89 to 93% | 3.1 to 5.1; 1.7 to 2.5% failed | 58 to 63% failed | 70 to 78% failed | 3,650 to 3,730 |
| Only cold, 700 for 8 s | 0 of 3 | 98 to 99% | | 332 to 524; 6 to 8% failed | | 139 to 244 |
| A cold video of 41 MB, 400 at once | 3 of 3 | 19 to 34% | 2.1 to 2.4; 23 to 24 | | | All |

So 9,400 small reads/s per core held in three runs of three, and 11,250 in one of three. **No real-size rate held three times.** Rates between those above were not tried for 60 s.
The guest's host is shared. It withheld 2 to 64 core-seconds per run at 150,000 reads/s, but 405 to 1,190 at 180,000, where the floor itself rose to 36 to 49 µs, and 241 to 361 at 2,600.
It withheld 45 in the real-size run that failed at 1,900, and 1 in the other two. That run took 7.0 ms per read, and the cause was not established.
The [14,000 per core](../docs/performance.md#the-standard-mix) of 0.5.0 were measured with half of the nodes and cores, and without the sampler. That setup was not repeated, so these runs show neither a loss nor a gain.

**What a read waits for,** as the mean of those with `Server-Timing`, in ms. Disks took under 0.05 ms, and the path includes the wait for the node's next poll.

| Read | Generator | Path | The node's queue | Other nodes |
| --- | --- | --- | --- | --- |
| 8 KB hot, at 150,000 | 0.3 to 0.4 | 1.8 to 2.1 | 1.3 to 1.4 | 0.0 |
| 8 KB cold, at 150,000 | 0.3 to 0.4 | 1.7 to 2.1 | 1.2 to 1.4 | 99 to 103, of which 80 are the round trip |
| 8 KB hot, at 260,000 | 1.7 to 5.9 | 2.2 to 3.1 | 12 to 20 | 0.4 |
| 8 MB cold, only cold at 700 | 3.6 to 15 | 2.9 to 3.3 | 13 to 36 | 361 to 580 |

**What the cores do,** in percent of the nodes' stacks. On loopback, sending includes the receiver's TCP input.

| Load | Send | Receive | Files | Scheduling and other kernel | TLS | Hashes | Erasure code | Copies | Allocation | Other Go code |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 KB mix, 150,000 | 27 | 6 | 2 | 12 to 13 | 6 to 7 | 3 | 0 | 2 | 4 | 36 to 37 |
| 8 MB mix, 1,900, the two runs that held | 32 | 4 | 6 | 12 | 17 to 18 | 9 | 2 | 5 | 1 to 2 | 12 |
| 8 MB, only cold | 21 to 22 | 5 to 6 | 5 to 6 | 6 to 7 | 23 to 25 | 11 to 12 | 4 to 5 | 6 to 8 | 2 | 12 to 13 |
| 900 nodes, the mix | 15 | 2 | 1 | 28 | 15 | 1 | 0 | 1 | 7 | 31 |

## Commands

```sh
go build -o bin/ ./cmd/coralreel ./bench/phases ./bench/floor
export TMPDIR=/dev/shm GENERATORS=4
bench/phases.sh bin small mix:150000:45:60 healthy:260000:3:10 viral:300000:0:8
COLD_VIDEOS=800 bench/phases.sh bin real mix:1900:35:60 cold:700:0:8 viral:400:0:8
bench/phases.sh bin small cold:45000:0:8 cold:90000:0:8 outage:150000:12:15
NODES_PER_REGION=300 SERVER_CORES=0-17 CLIENT_CORES=18-31 COLD_VIDEOS=30000 CACHE_BYTES=16MiB GENERATORS=2 \
  LEAD_SECONDS=15 INTERVAL=10s SETUP_INTERVAL=2s bench/phases.sh bin small healthy:9000:80:20
taskset -c 16-23 bin/floor --server-cores 0-7 --rate 75000 & taskset -c 24-31 bin/floor --server-cores 8-15 --rate 75000
```

## What stands in the way

The order is a judgement, by the distance from the limit and the share of the main job that each affects. No change was tried.

| Rank | Obstacle | The measurement that shows it |
| --- | --- | --- |
| 1 | **Real-size bytes that pass between nodes.** Give each node less to do: fewer hops and passes per missed byte | The mix delivers 1.2 GB per CPU-second, and a cached video up to 5.9. TLS between nodes, hashes, copies, files, receiving and the erasure code take 43% of its CPU time. Cold reads alone deliver about 0.25 |
| 2 | **The small mix's own code.** | Go code outside ciphers, hashes and copies takes 40% of 69 µs, or 28 µs, and the product is 34 to 39 µs above its floor. A hit of a video of 2 to 4 KB costs 23 to 26 µs in all, and a cold read 280 to 350, so by extrapolation the 5% of cold reads are a fifth to a quarter of the mix |
| 3 | **The last sixth of the cores cannot be used reliably.** Cold reads and uploads are refused first | Every 60 s run at up to 83% held the limits, and every one from 86% on failed. At 260,000 reads/s the same cores still serve at least 237,000 in time |
| 4 | **Cold traffic loses its goodput under overload.** Nodes admit more rebuilds than they finish in time | Twice the small cold load cuts the reads in time from 30,000 to 11,000 a second. At real size 92 to 94% are served, and only 20 to 35% in time |
| 5 | **Many nearly idle nodes.** | A read costs 1,600 µs among 900 nodes at 10 reads/s each, sampling included. One node had 4.2 times the mean CPU time, for an unknown reason. This is one run, on full cores |
| 6 | **Syncs on a real disk.** | On one shared ext4 disk a node spends 17% of the mix in `fdatasync`, and cold p99 was 319 ms. On tmpfs it was 164 ms at that rate, without a fault. Each is one short run, so the cause is not isolated |
| 7 | **The hardware of this measurement.** | The generators and simulators use 77% of their 16 cores at 150,000 reads/s, and 91 to 92% at 260,000. Real networks, hard disks and unequal machines need a cluster |

Spreading or repeating the last nodes' work would gain little here: no tail of 60 nodes exceeded 1.1 s.
