# Stalled and slow disks

## Problem

A blocked system call cannot be interrupted, so every lock that its caller holds stays held. In 0.1.0 those locks were shared:

| Lock | It blocked | Now |
| --- | --- | --- |
| The gate between a tombstone and its drops on other volumes | Every checkpoint, and then every tombstone | Deleted. A checkpoint lists the videos that are between the two commits |
| `STATE`, written to each volume in turn | The group table, and so map updates and `status` | One background writer per volume. The caller waits 3 s at most, once |
| The map lock, across a drop | Map updates, and so every call with a newer epoch | A fence per group |
| The replica table, across a lookup | Every read | The lookup holds a mutex that only writers take |
| The map's copies, written in turn; the log's mutex | Map updates; every goroutine that logs | Background writers |

## Decisions

**Observe in the file system, refuse in the store.** An error from the file system would fail the volume, or end Pebble. Reads and writes are
timed apart, because `fsfreeze` blocks only writes. The timeout of 3 s is a guess that leaves room for a long fsync, and for `status` within 10 s.

**A write with a payload is never abandoned.** Its buffer belongs to the caller, and a late write would store other bytes under valid checksums.

**The fence.** Removing the records from the index under the map lock was considered: their bytes could then be erased before the drop is durable.
Instead a drop registers under the lock, and the node acknowledges nothing for that group under a newer slot list until the drop has ended.

**Slow is relative.** A disk is compared with the median of its class, and a machine needs a majority of its neighbors, to whom it seems slow as they do to it.

## A wrong turn

The store first abandoned blocked tombstone writes itself. The write ended later, dropped the replica, and nothing told the replica table. The history checker
found it in its first round with a stalled disk: one video stayed at risk until that node restarted. `localstore` now abandons the write together with the table's update.

## Measurements

30 nodes on one machine, on tmpfs, real-size videos, no cache. Hot reads, cold reads and uploads ran together for 18 s, and the fault began 2 s in. The load average was
76 to 95 on 32 cores, and a run has about 370 replica reads, 100 to 150 cold reads and 12 to 36 uploads, so a p99 is nearly a maximum. No request failed. Times are in ms.

| Fault on one node | Volumes | Hot p99 | Warm p99 | Cold p99 | Upload p99 | `status` names it after |
| --- | --- | --- | --- | --- | --- | --- |
| None | 2 | 22 | 28 | 59 | 827 | |
| Both disks stalled | 2 | 28 | **143** | 34 | 573 | 4.0 s |
| Fast disk stalled | 2 | 36 | 39 | 48 | 557 | 3.9 s |
| Capacity disk stalled | 2 | 44 | 28 | 24 | 479 | 3.9 s |
| 80 ms added to both | 2 | **79** | 33 | 91 | 631 | 2.2 s |
| None | 8 | 40 | 31 | 51 | 688 | |
| `fsfreeze` of an ext4 with all volumes and the log | 8 | 47 | 50 | 51 | 836 | 4.6 s |
| One capacity volume stalled | 8 | 24 | 24 | 32 | 713 | 6.4 s |
| All stalled | 8 | 29 | 33 | 59 | 844 | 4.4 s |

The two bold figures miss 50 ms. Whether the load or the hedge delay caused them was not determined.
On 18 nodes at a load average over 100, 60 forced demotions ran at 13 a second past a stalled node, against 10 before and 15 after. A node that was stopped for
100 of every 110 ms failed no cold read, and `status` named it after 7 s, but in only two of eleven calls.
In the simulation, the first forced demotion past a stalled holder takes at most 4 s longer than a healthy one, and the third at most a quarter longer.

## The bulk demotion test

With four wipes and one set of limits it first failed in two ways. A rotating resolver shed 128 concurrent readers of small videos, so the queue of new reads
now holds at least 8 MiB. And the fourth repair, of about 48,000 videos, missed its 90 s, so repair now runs three batches instead of two.
It then passed in 260 s on 32 cores at a load average of 45 to 90 (one run).

**On 2 cores it fails**, as last run with two batches and with other programs on those cores: the second repair, of 12,000 videos, missed its 90 s. Such a repair took 114 s of CPU time
on the loaded machine, and each rebuild sends 15 messages. Sending them through the batcher of small reads was about four times slower at a load average of 119, and was not kept.
