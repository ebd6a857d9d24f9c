# Ordering each log by bucket: prototyped, not shipped

## Problem

A repaired fragment takes 16 seeks, because a bucket's fragments arrive hours apart. The reading side exists: a batch is a run of one bucket in the order of upload times,
and a source loads adjacent records with one seek. Nothing makes them adjacent yet.

## The prototype

It is commit `8a717305`, and has about 200 lines, in the store's maintenance.

1. **Survey.** Walk the locators in memory by group and bucket, and count each segment's runs of adjacent neighbors. A segment is unordered if its mean run is below 1.5 MiB. So nothing is persisted, and a crash loses only a round's progress.
2. **Round.** Take the oldest unordered segments, with 8 MiB for each bucket of the volume: 7 GB with eight disks per node.
3. **Move.** For each bucket, load its records of those segments, read their IDs from the headers, sort them, and append them with compaction's own step. That is safe at any crash. Reclamation punches the old copies and removes the empty segments.
4. It pauses nine times as long as it works, and skips full or copy-on-write volumes, flash, and fragments below 64 KiB.

Measured once with `coldtier -disks 1 -videos 600 -slowdown 2`, without the pauses and the round's minimum. This library has only five videos per group.

| Scenario, in this order | Read seeks per fragment | Source disk time |
| --- | --- | --- |
| Unordered, from other runs | 15.5 | 290 s/GB |
| Replacement, 40 s after the start | 10.6 | 232 s/GB |
| Replacement | 8.3 | 193 s/GB |
| Lost machine | 6.3 | 166 s/GB |

The falling counts suggest that the rewrite was still running. Meanwhile the disks were 67% busy, and the p99 of 80 views' first chunks was 437 ms.

## Why it is not shipped

It would rewrite every stored byte after the upgrade, and these points are open:

- **Fresh writes mix into its output.** At a tenth of the disk's time, 15% of an ordered segment would be new, single records, by arithmetic. That adds 2.4 seeks, and can make the segment count as unordered again. Bursts of several segments would fix it.
- **Its commits delay starts.** It needs repair's class in the disk queue, and a measurement beside views.
- **Upload time only approximates the order of demotions.** Watched videos cool hours later than others, and land in later rounds. A local source could report its positions in the inspection instead.
- **Handoffs write in the order of IDs,** which looks ordered to the survey but is not. They should use `CompareLogOrder`.
- No benchmark here has several fragments per bucket.

The alternative needs no rewrite: demote eight videos of a group together, which by arithmetic delays each by 400 s, and keep such a batch on one volume. It would also cut demotion's seeks, but does nothing for stored data.
