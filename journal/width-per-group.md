# A stripe width per group

## Problem
The width was fixed at `init`. A cluster that began with 9 machines stored 3.0 bytes per byte at any later size, and the only remedy was an export into a new cluster.

## Options
| Option | Result |
| --- | --- |
| Encode the stored videos again | Not built. It reads and writes the whole library, and a group would have two codes meanwhile, so every durability check would need the code of each video |
| The width in the ID | Not built. It needs a second ID format, and the holders still come from a group |
| Slot numbers that do not depend on the width | Not built. No caller would change, but a slot number is the fragment index on disk and in every message |
| **The width in the group** | Chosen. The ID already names the group, and each fragment record already has its code's profile |

The map's layout did not change. A new group always listed all its slots, so their number gives its width. Maps with several widths need format version 2.

## Details
- **One pool per width.** The planner balanced slot counts. An old slot of width 3 holds a third of each video and a new one is empty, so equal counts would not mean equal bytes.
  Each width is now balanced separately, and the change itself moves no slot.
- **Silent nodes.** `cluster add --grow` is safe before the nodes start, because the old groups go on taking uploads. This change ends those uploads, so it is refused if over a tenth of the new groups could not store a video.
  For the same reason an addition cannot be combined with it, which was the first design for filling a small cell. `cluster add --cell` does that instead.
- **Only upward.** Lowering the width would free no machine, because the wide groups remain.
- **A batch of fragments has one profile.** It now describes the first fragment, and the others follow from their groups. Each payload's length is still checked against its group's code.
- **The storage ratio in `status`** divided fragment bytes by one code's ratio, and so also counted start shards as video. The store has no byte counts per group.
  Each node now samples about 1,024 index entries whenever its number of fragments has changed by 5%. With 4,096 and 2%, that took 0.94% of the CPU in a profile of the small mix; the new share was not measured.
  For 10 s after a start it assumes the upload width:
  after 11 of 27 nodes were refilled, the cluster below showed 1.97 instead of 2.02, probably for that reason.

## Measured
One local cluster grew from 9 to 27 nodes without a restart. Videos had 2 to 60 MB. The figures are the growth of `du` over all node directories, with indexes and maps, in one run.

| | Videos | Stored bytes per byte |
| --- | --- | --- |
| Width 3 | 20, 187 MB | 3.007 |
| After `cluster set stripe.width=9`, which took 0.8 s | 120, 1,109 MB | 1.853 |

All 140 then read back after a region and two more machines were wiped, and again after an export into a cluster of widths 3 and 5.

## Simulated
`TestMixedWidthSeeds` raises the width twice among the random faults. One of 2,750 new seeds failed: a listing was refused after a drain, the loss of a region plus two machines, and a restart.
The same failure occurred at a single width, in one of 3,200 seeds. The previous holder had ended the move before the new one had compared its videos, which then needed a quorum.
It now waits for that comparison (`TestMoveWaitsUntilReceiverCountsTowardListings`).
The first fix judged the previous holder by the receiver's rule, which requires saved state. So a holder with a full disk, a usual reason for a drain, did not wait.
