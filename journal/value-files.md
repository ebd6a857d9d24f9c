# Heat, pins and cursors in their own files

**Problem.** `STATE` held every value of a node as one JSON document. Each commit of tombstones rewrites it on one volume, and each repair round saves a sequence number on all.
With full heat tables, a delete wrote 16 MB.

| Option | Result |
| --- | --- |
| Stop rewriting `STATE` for deletes | Not built. That rewrite [detects a restored log](claims-in-the-log.md), and repair rounds would still write the heat |
| Values as log records | Not built. Release 0.4.0 could not replay them, and each snapshot would be garbage to compact |
| Heat on the first volume only | Not built. The loss of that disk would lose the heat, which 0.4.0 keeps |
| **One file per value. Pins go to every volume, and snapshots alternate between two** | Chosen |

An append operation for the pins was planned, and dropped: their table has three levels, of which a request rewrites only the smallest.

## Measurements

| Bytes written | 0.4.0, little heat | 0.4.0, much heat | Value files, little heat | Value files, much heat |
| --- | --- | --- | --- | --- |
| One save of a sequence number, as in a repair round | 3,415 | 41,946,606 | 3,000 | 3,000 |
| One delete, on all nodes | 44,931 | 16,481,609 | 79,396; 44,798; 44,319 | 44,273; 101,876; 46,813 |

The first row is the median of three saves to a store with five volumes and a snapshot of 6.3 MB. The second is `wchar`, which includes the network, of nine nodes during 300 deletes in a library of 150,000 videos.
It has one run of 0.4.0, and three of the new code, with snapshots of 2.4 MB per node.
The last figure is the median of nine windows, from 44,791 to 47,360, in which no `heat.value` changed. The window with 101,876 began as soon as the snapshots passed 2 MB,
and the one with 79,396 just after the uploads. Periodic snapshots and checkpoints are the likely causes, but those two runs did not record them.

## Rollback

Release 0.4.0 ignores value files, and may change `STATE` while they remain. One rule covers both directions: a snapshot in `STATE` is newer than the files.
A start moves it into the files, and only then removes it from `STATE`. Until the upgrade is finalized, a node copies its snapshots back when it stops.

The pins of 0.4.0 and the refused uploads must also survive a rollback after a crash, so they stay in `STATE`. The pins leave it at finalization. Until then, many pins still make deletes expensive.

## Tests

`valuefile_test.go` crashes a save at every file operation, and covers full, stalled, failed, missing and returning volumes.
Its crash test sometimes hung under the race detector. The store was not at fault: `MemFS.Lock`, like `MemFS.Link`, takes its read lock twice, and deadlocks with a clone.
