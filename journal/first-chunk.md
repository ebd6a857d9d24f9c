# Starting a cold video without crossing regions

The first part is an earlier study of a cache. [Start shards](#start-shards) replaced that idea, and are in the product.

## Problem
A cold read waits one cross-region round trip for its first byte: a median of 97 to 110 ms for the first
256 KiB on [local clusters](stripe-width.md). That chunk is 3% of a mean video, and about a second of a
30 s clip, which would hide the rebuild of the rest.

## Options
**This is a simulation**, on `policysim`'s synthetic traces with seed 1 and the production policy. The
patch is in commit 5959ebe (`experiments/firstchunk`). A slow start is a read that finds neither a replica
nor a first chunk in its region. Fast bytes count all copies, as a share of the library.

- **First chunks:** a region keeps one copy of the first chunk of a video without replicas, until a
  retention time after its last read there. A read or a release supplies it, so it costs no extra fetch.
- **More replicas:** the same policy with a larger budget, and ten times the penalty for a slow read so
  that it uses that budget.

| | `standard`, 15 million reads: fast bytes | Slow starts | `sparse`, 3 million reads: fast bytes | Slow starts |
| --- | --- | --- | --- | --- |
| Today | 5.49% | 10.45% | 5.50% | 12.75% |
| First chunks for 6 hours | +0.41% | 3.35% | +0.08% | 8.66% |
| **First chunks for 1 day** | **+0.94%** | **1.65%** | **+0.24%** | **5.58%** |
| First chunks for 3 days | +1.72% | 1.01% | +0.51% | 3.40% |
| First chunks for 7 days | +2.73% | 0.72% | +0.84% | 2.40% |
| First chunks for 30 days | +5.64% | 0.48% | +1.70% | 1.59% |
| More replicas, budget 7% | +0.94% | 9.19% | +0.95% | 12.11% |
| More replicas, budget 8% | +1.88% | 8.29% | +1.88% | 11.60% |
| More replicas, budget 12% | +5.65% | 6.01% | +2.30% | 11.45% |

For the same 0.94%, first chunks remove 84% of the slow starts, and replicas 12%. At 100 ms per slow start,
the mean wait over all reads falls from 10.5 to 1.7 ms. The p99 stays a round trip until slow starts are under
1%, which takes more than 3 days of retention on `standard`, and is out of reach on `sparse`.

## Costs and limits
- One day is 17% more fast bytes: 235 TB, or 98 GB per machine (extrapolation). That is fast disk, not the memory cache.
- The rest of the video is still rebuilt, so cross-region bytes and disk operations hardly fall. Replicas remove both.
- The simulator has no gateway caches, and counts a read of a chunk that the owner rebuilt seconds ago as slow. Both overstate the gain.
- The standard mix reads cold videos uniformly from a large library, and a small video is a single chunk. It would show no gain.

## Conclusion at the time
For the start of playback, first chunks are clearly the better use of additional fast bytes. They are not in
the product. They need a disk cache at the regional owner, with its own eviction and with tombstones
applied to it. Being verifiable and disposable, they would not touch the durability rule or the stripe format.

# Start shards

## Problem
The cache above helps only videos that were read recently. A uniformly drawn cold video still waits a round
trip, and that is what an origin behind a CDN mostly serves. The targets: p99 under 40 ms, at most 1.86 stored
bytes per byte, at most 19 device reads per view, and no harm from one stalled disk.

## Options (arithmetic, width 9, mean video of 8.3 MB)

| | Bytes per byte | Local starts | With one holder stalled | Disk reads per view |
| --- | --- | --- | --- | --- |
| First-chunk cache for a day | +0.009, on fast disks | 56 to 84% of slow starts; none of uniform reads | Unaffected | No more |
| The other six shards on one node | +0.038 | All | A round trip | +1 |
| Eight holders keep one shard each, as a new kind of record | +0.051 | All | Local | +8 for backfilled videos, and wherever compaction separates it from its fragment |
| The same, as a prefix of the fragment record | +0.051 | All | Local | No more |
| **The same, as a trailer of the fragment record** | +0.051 | All | Local | +0.3 |

A separate record needs a fifth kind, for which neither the header nor the index has a bit, and its own inventory, handoff and
scrub. As part of the fragment's record it gets all of that for nothing. A prefix shifts every offset, so 0.1.0 would count such a
fragment as durable and be unable to read it. A trailer moves no offset. Its price: for the 14% of videos above one window, a start reads the
first and the last window. A full view needs both anyway. And a corrupt block in the trailer costs the whole record, which is 3% more exposure.

Backfilled videos get the same record, so every fragment is rewritten once. A separate small record would have been cheaper to write, but 8 more
reads per view for good; that was decided by arithmetic, and not built. The shard is copied from its source with one read. Decoding it would verify it, but cost 15 reads for each of 24 holders, and
every use verifies it anyway.

## One disk read per holder
A read of part of a fragment first advises the kernel to load its aligned window. The plan was 12 MiB of video, which gives 15 × 1.29 = 19.3
reads for a full view. The window is instead the most that stays one request (254 pages for virtio): 1,000 KiB, or 14.6 MiB of video, which gives 18.1, and
17.6 with a quarter of the views abandoned.

## Measurements
27 machines of 2 cores and three clients of 4, regions 80 ms apart, 8 capacity directories on one ext4 disk capped at 150 operations and 200 MiB a second, fast
directories in memory. 3,000 videos (24.9 GB) were stored by 0.1.0, so **every "new" row reads backfilled records**. The indexes were small enough for memory. A throwaway
client read each video at most once per run, in an open loop, and verified full views. Processors of such machines differ by up to a factor of 2.
0.1.0 ran before the new code, not alternately with it. The cap delays an operation only beyond its rate: a read took 0.5 ms, so no row includes a real disk's seek.

| Views a second | Release | First 256 KiB by region: p50 | p99 | Device reads per view |
| --- | --- | --- | --- | --- |
| 15; 30; 48; 57 | 0.1.0 | 92 to 94 | 105 to 117; 109 to 131; 125 to 176; 120 to 124 | 50.7; 50.5; 50.6; 46.8 |
| 70 | 0.1.0 | 93 to 94 | 152 to 184 | 48 |
| 82 | 0.1.0 | 145 to 149 | 457 to 469 | 48; the disks are at their cap |
| 20, a region down | 0.1.0 | 92 to 94 | 312 to 332 | 48 |
| 30, one disk at 15 operations | 0.1.0 | 93 to 94 | 113, 117; 14 of 189 fail in its region | |
| 60, first chunk only | new | 19 to 20 | 33 to 38 | 10.8 |
| 9 | new | 19 to 25 | 35 to 78 | 20.0 |
| 30, four runs | new | 18 to 25 | 42 to 83; 41 to 67; 46 to 52; 43 to 66 | 19.8; 20.1; 19.0; 19.5 |
| 70, two runs | new | 19 to 24 | 98 to 102; 64 to 83 | 19.4; 18.6 |
| 103 | new | 27 to 36 | 145 to 155 | 18.9 |
| 120; 146 | new | 28 to 44 | 187 to 267; 254 to 513 | 19.6; 19.5 |
| 120; 30, without the cap | new | 33 to 39; 19 to 22 | 148 to 245; 49 to 55 | 19.3; 18.7 |
| 20, a region down | new | 19 to 24 | 42, 81 | 19.2 |
| 30, one node paused after 3 s | new | 17 to 24 | 42, 53; 87 in its region | |
| 30, one disk at 15 operations | new | 18 to 21 | 35, 41; 93 in its region; none fails | |
| 56, all disks at 50 operations | new | 123 to 360 | 1,172 to 2,621; 4 of 1,239 get `503` | |

Repeated runs made videos warm: none was promoted before the runs at 103 a second and without the cap, about 3% by the paused node, and 7% by the last row, which includes those promotions' I/O. The first runs after a restart, on new connections, had a p99 of up to 150 ms.

**The 40 ms are met only without full views beside the starts.** Lifting the cap changes nothing, so the disks are not the cause. A start takes four round trips
inside its region (client, candidate, resolver, holders), of 3 to 5 ms each here, and probably queues behind other views' ranges in the machines' tunnels. On loopback the p50 was 7 ms and the p99 42 ms, but on a machine with a load average of 100.
Asking the resolver without asking the candidate first would save one of the four.

**The 19 reads are met only in some runs.** Logging every plan showed 0.3 reads per view from hedges, and 0.17 from the spare shard of later single chunks, which is now gone. An idle
machine read 0.4. The segments had an extent boundary in about every 18th record, because eight volumes shared one file system, which would explain most of the rest.

**Upgrade.** The 27 nodes were restarted on the new code 4 s apart, under 18 views a second and 90 uploads with demotions; the controllers stayed on 0.1.0. None of 2,080 views failed,
and their p99 was 187 to 201 ms. The backfill ran at about 10 fragments a second and node on the capped disks, which is 40 days for 34 million (extrapolation).
The compaction of the emptied segments that follows is not paced. For some minutes it raised the p99 of starts to as much as 560 ms, which we first took for a fault of the read path.

**Isolation.** From a region cut off from both others, full reads got `503` after 1.5 s, and reads of the first chunk `206` within 42 ms.

**Space.** 0.1.0 allocated 1.806 bytes per byte. After the backfill it was 1.865, with a few promoted replicas and segments that were not compacted yet. A new local cluster of 27 nodes on ext4
allocated **1.858** for 600 videos with a mean of 8.31 MB, and 1.8602 for 200 with a mean of 8.09 MB. So the target has no margin for smaller videos, or for replicas.

## Measured again, with one round trip less
The first gateway now resolves a cold video itself. The setup is the same, except: 3 cores per machine, `heat.half_life=5s`, a 32 MiB cache,
and 1,800 videos (14.9 GB) that the new code demoted. All views are full, and the client checks their length only. No video was promoted by them.
The median round trip inside a region was 2.4 to 4.4 ms, with single ones up to 11 ms. A run takes 20 to 25 s, and its percentiles cover all regions.

| Views a second | First 256 KiB: p50 | p99 per run | Over 40 ms | Device reads per view |
| --- | --- | --- | --- | --- |
| 30, six runs | 17 to 19 | 62, 104, 150, 76, 57, 106 | 4 to 8% | 21.3, 19.0, 20.1, 20.9, 20.1, 20.1 |
| 10, two runs | 19 to 20 | 61, 91 | 4 to 7% | 20.3, 22.8 |
| 30, a region down | 17 to 18 | 69, 86, 84 | 4 to 5% | 20.1, 20.0, 20.2 |
| 30, from 1 to 10 s after a silent cut | 16 to 18 | 77, 78, 125; before it 103, 175, 168 | | |

None of these views failed. A third run at 10 a second (p99 315 ms) is left out, because logs were copied from the capped disks during it.
The first 10 s after the demotion had a p99 of 173 ms.

**The 40 ms are missed at p99, and hold at about p95.** The median fell by a few milliseconds, and the tail is no better. Slow starts cluster on a
few gateways, and the processors were 85% idle or more, so these machines' scheduling or tunnels are suspected. That was not shown.

**The 19 reads are missed by the device counters.** The windows of these videos need 17.4 to 18.6. Without any view, the 27 disks read 698 times in the
17 s after the page cache was dropped, which equals 1.2 per view at 30 a second. Whether the nodes or other programs made those reads is unknown.

**Space** is 1.858 bytes per byte on the capacity disks, indexes included.

**One bad disk.** `coralreel bench --size real` sent 10 hot reads, 5 cold reads and 2 uploads a second in each region, in three runs of 25 s per row. The fault lasted for
the last 19 to 23 s. "Stalled" freezes one node's fast file system and caps its capacity disk at 10 operations a second; "slow" caps that disk at 15.
A p99 is of 40 to 200 requests, so it is the largest or second largest. No request failed, and demotion kept its rate.

| p99 (ms), in that node's region; in the others | Hot | Cold | Upload | `status` names the node after |
| --- | --- | --- | --- | --- |
| Healthy | 71 to 250; 29 to 168 | 85 to 143; 60 to 87 | 1,024 to 1,540; 909 to 2,818 | |
| Stalled | 54 to 223; 29 to 52 | 124 to 143; 48 to 141 | 1,294 to 1,671; 844 to 1,851 | 3.4 to 4.3 s, as a stalled disk |
| Slow | 60 to 211; 33 to 78 | 110 to 236; 52 to 82 | 1,262 to 1,507; 1,049 to 1,458 | 3.2 to 5.2 s, as a slow node |

Hot p99 is above 50 ms here even without a fault; its median is 5 to 11 ms. Cold p99 was within twice the preceding healthy run's, except in one slow run (236 against 85).
`status` also reported `Slow disks` on healthy nodes at times, perhaps because eight volumes share each capped disk.
