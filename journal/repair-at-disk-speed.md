# Repair at the speed of the disks and links

## Problem

By extrapolation, a failed disk of a year's library took 3 days to repair and a region 23, while most disks and links were idle.

## Method

`bench/coldtier`, with 30 nodes at width 9 on 8 cores of a machine whose other cores were overloaded. The same job took 68 to 172 CPU-seconds per GB, so times are noisy and counts are not.
Disks and links were four times slower than the model unless stated. Rates are scaled back, and seconds and latencies are not. Each figure is one run, and a list has all runs. Most comparisons have fewer than three.

**The library is too small for a steady rate.** With 600 videos a failed disk is 40 MB, and about 1 s of each run is the change of the setting that starts it.
The rate between 10% and 90% overstates it once the whole loss fits into the windows: 855 and 923 MB/s for a lost machine, where the busiest disk allowed 380.
So the useful figures are the whole run, as a lower bound, and the busiest disk's seconds per GB, whose inverse is an upper bound. The probes of the slowed disks take 7% of their time, and count in it.

## Where the time goes

Eight disks per node and 600 videos. The region has four disks per node, and the fleet's 5.6 Gbit/s per link for ten nodes.

| | Failed disk | Replacement | Lost machine | Lost region |
| --- | --- | --- | --- | --- |
| Repaired MB | 44, 35, 32 | 323, 325 | 307 | 3,159 |
| Half; 90%; last node (s) | 2.9, 2.2, 2.7 | 7.6, 8.4 | 6.6; 6.8; 6.8 | 15.1; 15.1; 15.1, and 15.1; 15.3; 15.3 |
| The last in 0.6.0 (s) | 5.5 | 9.3 | 17.0 | Below |
| Limit (s) | 0.1 | 0.8 | 0.5 | 9.0 |
| MB/s, whole run (0.6.0) | 60, 66, 47 (33) | 170, 155 (137) | 181 (71) | 838, 827 |
| MB/s, from 10% to 90% (0.6.0) | 289, 283, 252 (61) | 245, 231 (164) | Not meaningful | 1,180, 1,155 |
| Busiest source, s/GB (0.6.0) | 3.7, 3.5, 4.8 (17.5) | 2.7, 2.6 (4.8) | 2.6 (4.9) | 0.5 |
| Busiest target, s/GB (0.6.0) | 5.6, 5.8, 8.7 (16.8) | 2.7, 3.2 (4.3) | 1.0 (3.6) | 0.75 |
| Read seeks per fragment | 19 to 20 | 15.5 | 16.3 | 1.8 |
| Cross-region bytes per byte (0.6.0) | 1.00 | 1.00 | **1.39** (1.07) | 1.67 (1.90) |
| Busy: busiest disk; cores | 44%; 30% | 50%; 55% | 61%; 68% | 64%; 62% |
| Mostly | One pipeline's latency | The window's growth, then seeks | Seeks | The two inbound links |

No node is late. A large repair of a disk or a machine is bound by 16 seeks per fragment: about 380 MB/s with ten nodes per region, which [ordered logs](#with-ordered-logs) have since raised.

## Changes, each against the one before

| Change | Before | After |
| --- | --- | --- |
| Volumes by bucket and node; failed disk | 29 source disks and 1 target; busiest source 17.5 s/GB; 33 MB/s | 172 to 185 and 7; 4.4, 4.1, 4.1 s/GB; 59, 50, 68 MB/s |
| The window, calls of 5 MiB loaded on all disks at once, nine remote sources before the local ones; replacement, 10% to 90% | 205, 145 MB/s; beside views 197; targets 30 s/GB | 182, 285; 237; 21 s/GB |
| Repeating busy sums; simulation with 300 ms per read | 20 decodes of 20 | None |
| One rebuilder per video; region | 1.10 writes per fragment, 1.90 bytes between regions | 1.00 and 1.68, twice. After `rebuild-region`, simulated: 1.00 decodes per video |
| Runs of one bucket per batch | Not measured alone | |
| No default rate | The slowed disks never reach 160 MiB/s, so it is not measured | |
| The disk's last slot is kept from repair for a minute | See the views below | |

**Volumes.** A hash of the ID and the node would spread as well. The bucket was chosen because repair lists and reads by bucket, so that only an eighth of the buckets differ and ordered logs become possible.
It has a trap: one bucket of a large node filled a page, which would have put each holder's work on one disk again. A page now has 32 buckets, up to 524,288 records, or about 80 MB.
Existing records stay on their old volumes, so their repair gains only on the target's side.

**The window** follows the delay beyond its fastest batch. A fixed target latency was rejected on paper: a disk whose commits take 2 s would shrink it to one batch for good.

**Busy sources.** The 5 s timeout marked a busy source as stalled, which left too few sources for a sum, and the decode read the same disks again. Now the source answers first.
Avoiding busy sources is the probable reason why a lost machine sends 1.39 bytes between regions: nine receivers start with 48 MiB each. It was 1.43 at an eightfold slowdown, and 1.64 with one disk per node.

## Decoding a lost region there, or elsewhere

Either way 1.67 bytes cross per repaired byte. A delegate sends 1.0 of them into the region, by arithmetic; the benchmark confirms only that the region decodes nothing.

| Links | Decoded in the region | By delegates |
| --- | --- | --- |
| 5 Gbit/s, cores 46 to 68% busy | 13.3, 13.0 s | 13.2, 20.8 s |
| The same beside views | 14.2 s; first chunk p99 301 ms | 15.6 s; 262 ms |
| 2.4 Gbit/s | 20.2 s | 17.2 s |
| The same beside views | 19.9 s; p99 135 ms, p90 110 | 22.1 s; p99 249 ms, p90 80 |

Delegates were kept: their limit is 1.67 times higher, and they reach 83% of it with the fleet's links. The measured gain is small or absent, though, and beside views they were 10% slower.
There their reads share the viewers' link, and yield in its admission window. The 7 s tail of one run is unexplained. The decode's window also counts one range per video now, instead of the whole video.

## Views during a repair

Four disks per node, 12 whole views a second, 140 to 310 views per run. None failed or was refused in any run. The control's p99 was 94, 113, 115 and 125 ms, of which one read takes 40.

| First chunk, p90; p99 (ms) | Replacement | Region |
| --- | --- | --- |
| The last slot is reserved for 1 s after a start | 110; 180, and 105; 176 | 141; 222 |
| For a minute | 96; 190, and 93; 152 | 97; 181 |

That is 1.2 to 1.7 times the control, against a target of 1.5. A start with a head is one read, and it waits for one read of the repair. Loads now take at most 1 MiB while views start.

## With ordered logs

The question was whether [ordered logs](ordered-logs.md) reach 3 seeks, and what binds then. These runs had an idle 32-core guest, 30 nodes with eight disks each, and 1,680 videos in one bucket per group.
A second, nearly idle cluster shared the guest. Each column is one run, with batches of 8 MiB and `GOMAXPROCS=4` per node. The region's links had 5.6 Gbit/s.

| | Failed disk | Replacement | Replacement | Lost machine | Lost region |
| --- | --- | --- | --- | --- | --- |
| Slowdown | 8 | 4 | None | 4 | 4 |
| Repaired MB | 87 | 905 | 858 | 864 | 8,811 |
| Half; 90%; last node (s) | 5.6 | 10.3 | 6.6 | 8.1; 8.9; 8.9 | 34.8; 34.8; 34.8 |
| Limit (s) | 0.4 | 2.3 | 0.5 | 1.2 | 25.2 |
| MB/s: whole run; from 10% to 90% | 125; 263 | 352; 479 | 131; 170 | 389; 684 | 1,013; 1,220 |
| Target | 400 | | | 1,200 | 1,300 |
| Read seeks per fragment; less the probes' | 4.2; 2.0 | 3.1; 2.7 | 2.7; 2.4 | 3.8; 3.4 | 1.8; 1.7 |
| Sources, s/GB: all; busiest | 144; 3.1 | 122; 1.2 | 118; 1.4 | 134; 1.4 | 34; 0.4 |
| Targets, s/GB: all; busiest | 15.5; 4.8 | 9.2; 1.7 | 9.7; 1.6 | 21.5; 0.7 | 29.5; 0.5 |
| Cross-region bytes per byte | 1.00 | 1.00 | 1.00 | 1.01 | 1.66 |
| Busy: mean disk; busiest disk; cores | 17%; 76%; 7% | 24%; 60%; 30% | 8%; 21%; 55% | 29%; 71%; 36% | 29%; 54%; 30% |
| Mostly | The busiest target | The busiest target | Not the disks | The busiest source | The inbound links |

| Change, each against the one before | Replacement: seeks; MB/s | Lost machine | Failed disk |
| --- | --- | --- | --- |
| Unordered, batches of 5 MiB, one core per node | 14.9; 215 | Not run | Not run |
| Ordered, and batches that avoid splitting a bucket | 4.4; 300 | 6.5; 300, at 1.35 bytes between regions | 5.6 and 4.0; 112 and 106 |
| Batches of 8 MiB and four cores per node, not measured apart | 3.1; 352 | 3.8; 389 | 4.2; 125 |

Without a slowdown, unordered logs gave 14.4 seeks twice, and 89 MB/s with one core per node or 138 with four.

Beside 60 views a second, with ordered logs and batches of 5 MiB, a replacement ran at 179 MB/s. Its 1,120 first chunks took 44, 94 and 162 ms at p50, p90 and p99, against 41, 76 and 141 for the control's 706.
That is 1.15 times, in one run, and no view failed. The control's disks were 21% busy, more than in the runs above, which favors the ratio. The loads of 1 MiB were not measured alone.

### What stands in the way

- **Failed disk.** It had only about 11 buckets, which went to 5 of 7 disks. The targets' 15.5 s/GB, of which 5 are transfer, would allow 450 MB/s if seven disks shared them evenly. A steady rate needs a library ten times larger.
- **Lost machine.** The busiest source allows 700 MB/s, and the run reached 684. That disk has 2.4 times the mean load, because 120 buckets divide unevenly, and because the receivers' region reads 7 of 16 shards and each other one 4.5.
  Even loads would allow 1,700 MB/s. Transfer is now two thirds of the sources' time, so fewer seeks would gain little.
- **Lost region.** From 10% to 90% the inbound links are 87% full. The start and the end take about 6 s together.
- **Without a slowdown, ordering gained no rate:** 131 against 138 MB/s. The nodes spent 77 to 100 CPU-seconds per GB, the model copies 16 bytes per byte through FUSE, and the round trip weighs four times as much.
  I did not find which of them binds. So the scaled rates are what the disks allow, and no run has repaired more than 253 MB in a real second.

I first took a plateau of 110 MB/s for the window. A local cluster had given each node one core.

### Spreading a replaced machine's repair

It was not built. A replacement took 10.3 s, and the same loss spread over nine nodes 8.9 s, or 479 against 684 MB/s while steady. Spreading would write every fragment twice.
And the slots of a machine that stays away already move after `repair.delay`.

## What remains

- Sums from both remote regions for a quarter of the fragments would even out the reads: by arithmetic 1.3 times the rate, for 1.5 bytes between regions.
- A profile of a replacement without a slowdown, on separate machines.
- A benchmark of a steady rate needs a library of over 50 GB, or disks that compute their content.
