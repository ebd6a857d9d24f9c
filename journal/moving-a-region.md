# Moving a working region

**Problem.** The runbooks covered only a lost region. An operator who leaves a data center had `rebuild-region`, which removes the old nodes first.

| Option | Cost |
| --- | --- |
| `rebuild-region` | Every video is at risk until the rebuild ends, and all of the region's bytes come from the other regions. Not tried for this purpose |
| Ship the disks | The region is down meanwhile, which spends most of the fault budget. Not tried |
| Add the new nodes to the region, and drain the old ones | The two sites count as one region during the move. Chosen: it needs no new mechanism |

**One run** on a local cluster of 30 nodes at width 9, on two cores, with 189 real-size videos and 0.93 GB of fragments per region. It ran `dev add west --count 10`,
one `cluster drain` of the ten old nodes, and `cluster remove`. The other two regions served 6 reads a second.

- The moves ended after 63 s. The last few slots took the final 40 s of that.
- None of 1,452 reads and 10 uploads failed. Of 143 statuses, 8 were `DEGRADED`, and none had a video at risk.
- 135 MB crossed regions in those 63 s, including the load's own traffic, so the fragments moved inside the region.
- With the old nodes wiped and a second region killed, all 189 videos were downloaded and verified.

The run had no delay between the old and the new nodes, had one cell, and did not move the controller.
