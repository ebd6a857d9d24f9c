# An independent check of the rewritten data path

Reads, the transport, buffer ownership, uploads, repair, tombstone placement, failed volumes and start-up were rewritten together.
A model that wrote none of that code checked it from outside, with its own client instead of `coralreel check`.

## Method

Twenty scenarios ran on local clusters of 9 to 30 nodes, at widths 3 to 9, with up to four disks per node. One more had 75 nodes in two cells.
One cluster ran under the race detector with freed buffers overwritten, and two had nodes of 0.2.0, with upgrades and rollbacks.

Clients uploaded videos of 1 byte to 60 MB, and deleted, demoted and promoted them. They read them whole, by ranges, and in 1 MiB slices through different nodes.
Some canceled, and some stalled for up to 34 s. The faults were kills, pauses, wipes, cuts, limited links, flipped bits, every `dev disk` fault, and added and removed nodes.
Failed disks stayed in place. Once `status` called the budget whole, a round could lose a region plus two machines, and restart the survivors.
Holders and disks also returned with deleted fragments, 65 s after the deletes, when other holders' tombstones had expired.

| Promise | Check |
| --- | --- |
| Exact bytes or an error | Every byte, also of a response that ended early; its length, range and ETag |
| Durability, also during moves and partitions | During a fault, every video reads back and is listed, without 45 s of no progress |
| Errors | No `404`, no `410` without a delete, and no upload acknowledged in an isolated region |
| Deletion | No connected node serves a video 5 s after its `204`, even while it starts. In the end no data file has its content |
| Status and progress | Repair ends, sampled placements agree with `fault_budget_whole`, and every unwatched video is demoted |

## Results

| Commit | Requests | Compared | Violations |
| --- | --- | --- | --- |
| `f8e4ac7`, 16 scenarios | 66,499 | 13.8 GB | A slow holder kept its replica |
| `3f88eb5` | 79,340 | 15.2 GB | The same |
| `99d5688` | 87,227 | 14.4 GB | None |
| `b73d827` | 88,876 | 16.2 GB | None |
| `b73d827`, two cells | 4,754 | 0.4 GB | None |

The last full run had 3,708 acknowledged uploads, 827 deletes and 77,194 reads. Of those, 31,919 got `410`, 760 got `503`, and 2,322 met a node that was stopped or starting.
Of 211 truncated reads, 10 were in an isolated region, and the others lost their gateway or had their video deleted.

**A slow holder kept its replica.** With 1.5 s added to each operation of one node's disks, the stripe was committed and five replicas were released.
The sixth remained for the three minutes of the run, and no failure was counted. Commit `4ecf63a` fixed it.
Thirteen videos now become cold in 49 to 79 s, at a half-life of 2 s and with one or two such nodes.

**A late refusal remains.** With a region's disks stalled and disk errors on two more machines, two uploads in each of the last two full runs got their `503` after 6.0 to 6.1 s, not within 5 s.

**A node of 0.2.0 keeps its defects in a mixed cluster.** It answers `ID.mp4` with `404`. One that was rolled back as its failed disk returned counted itself as an old copy,
so listing failed while a region plus two machines were also lost. Reads worked. The first two runs reported these, and later ones leave out both cases.

## The defects of 0.2.0

Most replays also ran on 0.2.0, to show that they can fail.

| Case | 0.2.0 | `b73d827` |
| --- | --- | --- |
| Three repaired disk failures, the budget spent, the survivors restarted | Reads get `503` | All videos read and are listed |
| Stalled disks | Not degraded; 10 of 182 videos unreadable once the budget is spent | Degraded, rebuilt, all readable |
| Eight current copies | Unreadable uploads are acknowledged | `UNAVAILABLE`, uploads refused, and `confirm-copies` ends it |
| A node of 0.1.0 | Not run | Refused, and counts again once upgraded. A stopped cluster opens |
| Reads fail on full links | `HEALTHY` | `DEGRADED` |
| Expiring certificates | No finding; an expired one is reloaded | Findings, a metric, a refused reload, not safe to stop |
| `ID.mp4` | `404` | `200`, also through nginx |
| A restore over existing files | Deleted videos are served | None is served |
| `/healthz` with a stalled block device | 12 s | 0.03 s |
| One region's disks are 2.5 s slow | 26 of 27 uploads fail | No upload or read fails |
| One write of 2.5 s with a region down; 48 short uploads on a full link | Not run | None fails |
| A start with a stalled volume | Over 100 s | 3.4 to 3.7 s |
| Uncached hot p99 with a disk of 200 ms | 609 ms | 14 ms |

## Not shown

- Two replays pass on 0.2.0 too, so they prove no fix: a blocked call on a busy connection, and reads after background timeouts.
- The pacer's minimum rate under client load, the cache's limit of one hour, and the certificate alerts were not tested.
- The machine's load average was 19 to 180 on 32 cores, so the latencies are only indications, and promise 4 was not checked.
- The data was on tmpfs, so no unsynced write was lost.
