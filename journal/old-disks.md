# Old and re-initialized disks, and suspended machines

## The problem

A node persists that it has every tombstone of its slots, and `--initialize` asserted the same of a new node. An old copy repeats the first claim, and a wiped member the second.
Reproduced on 12 local nodes of 0.1.0 with a 20 MB video: stop east, delete, stop the rest, wipe central and initialize it, start east and central. Three of three nodes served the video. Now all three answer 503, and 410 once west is back.

## Options

| Option | Verdict |
| --- | --- |
| Never trust the persisted claim | After a power loss that a region does not survive, nobody counts and nothing is served. Breaks promise 1 |
| Drop the claim of `--initialize` | A new cluster, and each new group, would wait for all nine candidates. It does nothing for old copies |
| Controllers remember each disk | They may be down, and a region's controller fails with it |
| Peers remember each disk's sequence number | Chosen. An initialized disk is simply the oldest copy, at 0 |
| Compare the birth time of each volume's identity file | Chosen too. It needs no peer, but misses block snapshots. The inode number is reused, and `chown` changes the change time |
| `--replace` clears the claim | Chosen too. It used to do nothing on formatted disks |

A node raises its number after each round in which all its groups are ready, which costs one small write, and its summaries carry it. After its first such round it sends the number to the whole cell.
Without that, a cluster's first 3 s would have no evidence. The number jumps to the wall clock once per start or loss, only so that a node which has caught up exceeds what unreachable peers remember; a wrong clock costs another catch-up.

## What cannot be detected

Take a block snapshot of central's disks while east is stopped, start central, delete, restore the snapshot, lose west, and start east and central without a flag.
Every disk and message equals those of a run in which central never started, nothing was deleted, and west was lost. Promise 1 requires the video there.
So an exact copy goes unnoticed if no reachable node has seen a later number of that disk. `--replace` is the operator's way to say so.

## Suspend

`time.Since` stops during a suspend, so a 10 s lease could be hours old. `CLOCK_BOOTTIME` fixes a suspend that the kernel knows of, but not a virtual machine whose clocks are frozen and then stepped.
The wall clock covers both, and the larger of the two durations also survives a wall clock that is set back. A step forward only expires leases and empties the cache.
A machine that is frozen with all of its clocks, or between the check and the write, is invisible to any lease.

The other readings of the monotonic clock:

| Reading | Effect of a suspend |
| --- | --- |
| The feed's uptime | Too low, so the sender counts as restarted |
| The time since a receiver's last pull | Too low, but the resume has emptied its cache |
| Staged uploads, retained rebuilds, heat, repair schedules | Work is delayed |
| The controllers' heartbeat ages and `repair.delay` | A node is marked down later. Changes are compare-and-swap in etcd, and move ends carry the group's version |
| Signed URLs and certificates | None: they use the wall clock |

No real suspend was tested: the simulation steps the injected wall clock.
