# Demotion with two failed machines, at full size

## Problem

One run of the standard mix on [2,400 nodes](full-size-0.7.0.md) (commit `0ef6af80`, 126 machines, 360,000 reads/s, `heat.half_life=2s`) had no steady state.
In 60 s it had 43,100 demotions for 49,900 uploads, and the demotion queue grew from 32,300 to 72,800 replicas. Machine 5 was killed after 15 s, and machine 58 was paused after 35 s.
The nodes also logged 416,000 `peer is down` lines in the cluster's four runs, so the first guess was that slow machines were declared down by mistake. That guess was wrong.

## What the logs show

**A third machine had failed by itself.** Machine 47 left pings unanswered for 3 s throughout the run, and recovered when the load ended. Its own reads waited up to 4 s for peers.
A saturated network is the likely cause, which was not measured: machines that lost more of their cores, up to 4.2 of 6 against its 2.2, were rarely declared down in that minute.

| `peer is down` in the measured minute | Lines |
| --- | --- |
| About machine 47 | 32,994 |
| About machine 5 | 16,850 |
| About machine 58 | 6,825 |
| Written by one of those three, about others | 1,107 |
| All others | 153 |

**Machines 5 and 47 share 12.3% of the groups,** and such a group [cannot demote](../docs/guarantees.md#demotion-with-two-machines-down). Machines 5 and 58, the intended pair, share none.
The mean over all pairs is 4.5%, but half of the pairs share no group and the worst share 12.8%, because cells take the machines of every region in the same order.

| Cells | Count | Growth of the queue, in replicas | Per cell |
| --- | --- | --- | --- |
| With machines 5 and 47 | 19 | 32,965 | 1,735 |
| With machine 58, and 34, which lost 3.6 of its 6 cores | 15 | 5,145 | 343 |
| With one of 58 and 34 | 8 | 1,111 | 139 |
| With none of the four | 8 | 1,258 | 157 |

| Cause, estimated from that table | Replicas | Share |
| --- | --- | --- |
| Groups with machines 5 and 47. As a check: 831 uploads/s for 45 s, times 12.3%, times 6 replicas, is 27,600 | 30,000 | 74% |
| The growth that cells without a fault have too | 7,800 | 19% |
| Groups with machines 34 and 58 | 2,800 | 7% |

The second row is probably a short warm-up. The mix reads an upload for 10 s, the policy keeps it for up to 18 s more, and a batch follows within 6 s. So the first uploads were only just becoming due
when the warm-up of 30 s ended. The next run had a warm-up of 20 s, and its cells without a fault grew by 39% instead of 28%. Machine 47 was healthy then, and the 19 cells with the killed machine grew by 40%:
**one failed machine adds no backlog.**

| Suspect | Finding in the rate-limited logs |
| --- | --- |
| A release fails because one verification was late | Of 3,309 `stripe_not_durable` releases, 3,295 had 25 of 27 fragments, as with two absent holders. After the kill, 97% of the 4,714 failed demotions name machine 5 or 47 |
| `missing` | 1,472 of those 4,714. The stripe was committed without machine 47, whose repair wrote almost nothing until the last 10 s. With machine 5 gone, the release needed that fragment |
| `lease_expired` | 9 lines of 16,035 |
| Encoding again | Not counted by any log or metric. A committed video is never encoded again, and a group whose holders are down starts no attempt |
| Retry delays | A failed video skips its node's next batch, and so waits about 12 s. That is not what limits a group that stays blocked |

## Options

| Option | Result |
| --- | --- |
| Release with 25 fragments | Breaks the durability rule |
| A longer timeout before a peer is down | The verdicts were right |
| The coordinator writes a committed stripe's missing fragment | Not built. It duplicates repair, and sends the write to the machine that is too slow to repair itself |
| Shuffle the machines of each region before they form cells | Not built. Every pair would share about 4.5% of the groups: the same mean, and no pair without a backlog |
| **A gateway draws another group if the first cannot hold a stripe** | Chosen. It needs no message, and changes no evidence for a release |

A gateway rejects at most eight draws for this reason. So no group gets more than nine times its share, and with a region down, when every group is blocked, the ninth draw is as good as the first.
These rejections do not use up the four that avoid slow targets.

## Results

**Simulated,** in one cell of 16 machines per region at width 9. One machine is killed, and a second one that shares 35% of the 48 groups with it has the fault below.
The uploads start 15 s after the faults, and the table counts those that still have a replica 20 s after the last one. Each figure is one seed.

| Second machine | Before, of 200 | After |
| --- | --- | --- |
| Killed | 69 | 0 |
| Paused | 69 | 1 |
| Runs for 0.5 s in every 8 s | 69 | 16 |

The change has not run at full size. **It bounds the backlog, and does not remove it.** The videos that a group had before its second fault stay until a machine returns or its slots move.
In the run above those are about 30 s of uploads, so by extrapolation the 27,600 replicas would have stopped at about 18,000. A run of 60 s in which two machines with common groups fail still misses the limit of 10%.
