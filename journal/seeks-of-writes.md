# The seeks of a demotion and of a delete

## Problem

A demotion took 131 seeks and flushes, against a target of 60, and one of many simultaneous deletes 119. **Neither has fallen.** [Ordering](ordered-logs.md) adds about 120 per video, later and in the background.

## Where the time goes

`coldtier -disks 2 -videos 60 -duration 50s -writes 0.55 -set heat.half_life=7s writes`, on 32 cores. That is the fleet's 0.25 fragments per disk and second, and the default period of the coordinators. It is one run of 27 videos.

| Per video | Read seeks | Write seeks | Flushes | All | Disk ms |
| --- | --- | --- | --- | --- | --- |
| Demotion | 30 | 50 | 75 | 155 | 1,400 |
| Its 36 commits and 27 verifications, by arithmetic | 27 | 36 | 72 | 135 | 1,230 |
| Delete, alone | 37 | 168 | 325 | 530 | 4,312 |

A commit on ext4 is a write and two flushes, and at this rate no two share one: a disk gets a fragment every 4 s. The rest of a demotion is probably checkpoints.
A delete costs each of 27 holders about six such commits: the tombstone, its drops, the new `STATE` and its rename, and the erasure. The disks were 2% busy with the demotions, and 5% with as many deletes.

Earlier runs with eight disks per node gave 265 and 294 per demotion, and 419 and 422 per delete, before and after the change below. Their volumes were nearly empty, and their idle baselines included checkpoints, so they are less reliable.

## What was changed

Erasures of up to 32 segments now share one commit of the journal, and both ends of a hole take one read. That helps only ordering and many simultaneous deletes, and it was not measured alone. A single delete gained nothing.

## Options for a demotion, by arithmetic

| Option | Seeks and flushes | What stands in the way |
| --- | --- | --- |
| Wait longer for a shared commit | 60 needs 2.5 fragments per commit, so 10 s | A holder counts as stalled after 1 s, and the encoder holds the stripe meanwhile |
| Start all coordinators of a cell together | About 90 | Their phases were spread on purpose, to keep the cell's queue flat |
| Write zeros ahead, so that a commit needs no journal | 99 | Twice the bytes written, and a segment's size no longer marks its end |
| Commit markers on the fast disk | 108 | The loss of a fast disk would then make its node catch up |
| Write all fragments of one call to one disk | 65 | A bucket would be on all disks, until ordering could move records between volumes |
| **Write fragments and markers to the fast disk, and move them in ordered runs** | About 10, ordering included | Both of the last two, and a reserve of flash |

Only the last reaches the target, and it would also remove the cost of ordering new data. It changes which records a volume's failure loses, so it needs its own crash tests and simulation. It is the next thing to build.

## Wrong guess

I blamed the 294 on checkpoints of idle disks, and delayed those. A volume is idle only after 15 to 30 s without a commit on its node, which this rate seldom allows, and volumes that had a library gave 155. The change was dropped unmeasured.
