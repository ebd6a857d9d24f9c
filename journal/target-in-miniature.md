# The fleet's target in miniature

## The question

The feed, slow machines, repair and batch reads had each been measured alone. Do the limits hold when they run together, over TLS and on modelled hard disks?
At which share of the fleet's load per disk do they break, and which resource binds then?

## Method

[`coldtier target`](../bench/README.md#everything-at-once), on one 32-core AMD EPYC guest. 39 nodes at width 12 had one **modelled** disk each, 22 of the cores, `GOMAXPROCS=2`, a cache of 64 MiB and a half-life of 2 s.
The library had 1,200 or 1,300 real-size videos. The feed was steered and capped, over TLS on shared connections, with uploads and a viral video.
One node was down, one per region was starved, one was refilled, and 16 batch reads ran. Load 1 is the fleet's peak per disk: 17 cold reads and 0.07 uploads a second.

Each column is one run of 20 s after a warm-up of 20 s, which is too short for a steady state. No run read a wrong byte.
The host withheld up to 13% of the generator's cores, and 30% in one control.

**The small library flatters the disks.** Caches served half to four fifths of the cold prefetches. Without faults, reads took 43% of the disks' time at load 1, verifications included, where [uncached reads](heads.md) take 50%.
So the fleet's real peak is nearer to the column 1.25 than to 1. With a down node in 13, the faults are denser than the fleet's.

## Where the time goes

Half of the reads are cold here, so that the disks bind before the cores. These runs have the [change below](#repair-beside-slow-nodes).

| | 1, no fault or scan | 0.75 | 1 | 1.25 | 1.5 |
| --- | --- | --- | --- | --- | --- |
| Verified reads/s | 1,464 | About 1,100 | 1,446 | 1,822 | 2,160 |
| Hot: p50; p99 (ms) | 0.8; 2.7 | 0.8; 3.0 | 0.9; 5.3 | 1.2; 8.1 | 1.0; 8.7 |
| Cold, first 256 KiB: p50; p99 (ms) | 1.0; 27 | 1.4; 100 | 1.5; 101 | 2.0; 113 | 1.7; infinite |
| Cold reads refused | 0 | 0 | 0 | **0.17%** | **1.0%** |
| Whole view: p50; p99 (ms) | 71; 705 | | 34; 1,114 | 47; 1,557 | 50; 1,704 |
| Disks busy: median; busiest | 52%; 55% | 76%; 82% | 72%; 77% | 74%; 80% | 79%; 84% |
| Disk queues, % of the time: starts; views | 3; 37 | 5; 25 | 5; 32 | 7; 43 | 7; 50 |
| The same: demotion and other background; repair and scan | 17; 0 | 17; 30 | 20; 19 | 14; 19 | 15; 14 |
| The nodes' cores, of 22 | 7.7 | 8.4 | 9.6 | 12.1 | 12.3 |
| Repair, records/s | | 22 | 7.5 | 10.5 | 6.2 |
| Scan, MB/s | | 197 | 160 | 131 | 101 |
| Demotions; uploads | 56; 61 | | 44; 50 | **23; 63** | **34; 71** |

**The limits hold at load 1, and break at 1.25,** by refusals of cold reads. Before the change, one run had refused 0.28% at load 1, on a busier host.
By arithmetic, this layout's reads alone fill the disks at load 2.0, and one seek per request would at 4.5. The limit of a cold start is 9 ms.
The nodes' own account of the disks includes their waits for cores, so its sum is above the model's.

- **The slowest cold reads wait for another region's head.** About a tenth of the heads came from there. At load 0.75, slow nodes alone gave a p99 of 84 ms, and the scan added nothing to it. The down node and the empty one raised it to 100.
- **Refusals begin while the disks have a quarter of their time left.** Nine in ten were of prefetches, which cost 10 ms of disk time where a view costs 217. From the code, a head is refused by the backlog of its stripe's holders, although it overtakes that backlog.
  It was not changed, because a view that continues after its prefetch is never refused. The scan had only 9 refusals at load 1.5, while viewers had 201.
- **Demotion falls behind from load 1.25.** It runs at the peak rate of uploads here, 2.4 times the fleet's mean. At any load, a group with both the down node and the empty one releases no replicas until the repair has reached it.

With the standard 5% of cold reads, the cores bind. The first three columns precede the change.

| Load | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 |
| --- | --- | --- | --- | --- | --- |
| Verified reads/s; GB/s | 1,548; 1.7 | 3,114; 3.2 | 4,643; 4.7 | 6,232; 5.6 | 7,767; 6.2 |
| p99 in ms: hot; cold | 2.7; 102 | 3.1; 101 | 12; 109 | 17; 118 | 49; 127 |
| Cores: nodes; generator and scan | 6.9; 2.1 | 9.9; 3.6 | 13.3; 4.9 | 13.6; 5.7 | 16.6; 6.3 |

No read failed. At 0.5 one window had a hot p99 of 60 ms, and the generator caused it: of the late reads' 75 ms, 43 passed before they were sent, 27 in the transfer, and 5 in the nodes.
So the nodes' own limit was not found. They served 372 MB per CPU-second there, with the scan and the repair included.
By **extrapolation**, a machine of the fleet needs 6 such cores and about 20 Gbit/s for its 2,750 requests a second.

## Repair beside slow nodes

Repair broke first, long before the viewers: it restored 0.1 to 13 records a second at every load, and about 60 once the feed, the scan and the starvation had ended.
Goroutine dumps showed every batch in repeated calls for partial sums. A call waits for 22 sources and two relays, and fails if one source takes 2.5 s. Its repetitions have a quarter of the ranges.
Nearly every call had a starved source, because a plan avoided a node only after such a failure.

A plan now omits the sources that reads avoid as slow, if at most three more fragments then cross between regions. A relay is slow only if all are. The two parts were not measured apart.

| At load 0.75, in alternating runs | Before | After | Before, without slow nodes |
| --- | --- | --- | --- |
| Records/s beside the feed | 0.1, 8.8, 1.8 | 21.8, 12.6, 18.3 | 35.7 |
| End of the repair (s), 20 of them beside the feed | 43, 41, 46 | 34, 39, 39 | 29 |
| Cold p99 (ms) | 98, 100, 110 | 100, 101, 107 | 84 |
| Cold reads refused, of 10,000 | 0, 0, 0 | 0, 2, 0 | 0 |
| All bytes between regions, MB/s | 318, 303, 296 | 338, 340, 347 | 353 |

By arithmetic, the disk time that the feed leaves would repair about 80 records a second. Two things stand in the way:

1. **The scan shares repair's class in the disk queues, and gets more of it:** 19 videos a second against 7.5 records at load 1, at about the same cost each.
   A holder can tell them apart without a new message, because only a partial sum sets `MaxDiskWait`. A run without the scan is missing, so the gain is unknown.
2. A node that has just become slow still fails the calls in progress, and a sum has no hedge.

## The two targets of heads that were missed

**The first 256 KiB of a cold video, 35 ms at p99.** Without faults, on half-busy disks, the p99 was 27 ms and the p99.9 42. Only a fifth of those reads needed a head from a disk, so their own p99 lies between the two, and the target is not shown to be met.
A control on the busy host had 55 ms. With a tenth of the nodes slow, the p99 is one round trip between regions and a read, 84 ms, whatever the disks do.

Neither needs a new format. A head waits for reads that are already in the device, which the queue can make shorter, and a cache of heads on the fast tier is recomputable.
Hiding a slow holder needs a second copy in the region. As a cache that is no format. As a stored head it changes which slots have one, which every node must agree on, and adds 0.09 stored bytes per byte.

**Seeks per demotion, 60.** The two controls at load 1 had 125 and 152 write seeks and flushes per demotion at width 12, idle work included, and 36 verifying reads come on top. So commits are still hardly shared.
Those writes took 9% of the disks' time, and the views 37%. They did not cause the break, although a queue that gives them a tenth of its requests then lets demotion fall behind.

[The options that come near 60](seeks-of-writes.md#options-for-a-demotion-by-arithmetic) change only which volume of a node holds a record, and need no new record or message. That is a judgment from the design.
Whether the previous release opens a store with fragments on its fast disk was not checked. If it does not, that option needs a format version, and writing one call's fragments to one disk, at 65, does not.

## What failed

The first runs evicted all segments from the page cache every 0.5 s. That removed what a node had just loaded for a view or a repair, and put a healthy cluster's reads at 35% of the disks' time instead of 22%. They were discarded, and a page now stays for 6 s.
A repair's repetitions can outlast even that, so the rates before the change may be too low. A longer lifetime was not run.
