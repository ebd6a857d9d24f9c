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

No node is late. A large repair of a disk or a machine is bound by 16 seeks per fragment: about 380 MB/s with ten nodes per region, which [ordered logs](ordered-logs.md) would raise.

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

That is 1.2 to 1.7 times the control, against a target of 1.5. A start with a head is one read, and it waits for one read of the repair. Loads of at most 1 MiB while views start are the next thing to try.

## What remains

- [Ordered logs](ordered-logs.md).
- A replacement keeps its slots, and is bound by its cell's seeks like moving slots. Spreading it over the cell first would gain nothing until those fall.
- Sums from both remote regions for a quarter of the fragments would even out the reads: by arithmetic 1.3 times the rate, for 1.5 bytes between regions.
- A benchmark of a steady rate needs a library of over 50 GB, or disks that compute their content.
