# Restoring an export into any cluster

## Problem

An ID names its placement group, and groups are never removed. So a cluster that has grown and then retired nodes has more groups
than a new one on the same machines, and release 0.1.0 refused those IDs with `422`. An export also had no tombstones: a deleted
video got `503` after a restore, or came back from an older export. This revises two decisions of [export-and-import.md](export-and-import.md).

## Options for the missing groups

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Map an ID's group onto a local one | The store's index, the inventories and every lookup use the ID's group, and 0.1.0 nodes would not know the mapping |
| Ask the operator for a group count at `init` | A manual step, and one that is noticed only after the cluster exists |
| Let the command add groups before it starts | With a wrong cluster key it would add groups, for good, to a cluster that then refuses every video |
| **The node that authenticates an imported ID has the controllers add groups up to it** | The map's format is unchanged. The command sends the highest group first, so that few map changes suffice |

The added groups have upload weight 0, and growth ignores them. Otherwise a restored cell would keep nearly all uploads after
the next growth, since 9,600 groups would stand against the 192 of a new cell.

Until its import, a valid ID gets `503`, with or without its group. No node can tell it from an acknowledged video that is out of reach.

## Deletions

Tombstones are empty files in a tree like that of the videos. Export writes them first and import applies them first, so an
interrupted run of either restores nothing deleted. They are permanent in the cluster, so the order of two exports does not matter.

## Space

Imported videos used to start hot, at six times their size. The importer now demotes each one before it takes the next.
That costs round trips, so its default concurrency rose from 16 to 64.

## Measured

Single runs on local clusters (80 ms between regions), on a 32-core machine shared with other work. The large export was synthetic:
1,080 videos of 8 KB and 120 tombstones, spread over the 9,600 groups of a 2,400-node cluster.

| Run | Result |
| --- | --- |
| 500 MB of real-size videos from 0.1.0 at width 9, into 9 nodes at width 3 with `storage.fast_limit_bytes=128MiB` and `upload.max_bytes=1MiB` | 8.0 s with 16 transfers; all cold, 3.003 bytes per byte, every byte verified |
| The large export into those 9 nodes, 16 transfers | 68 s |
| The large export into 30 nodes at width 9, 64 transfers | 33 s |
| One idle node of the 9, before both imports and after them | 0.5% and 3.3% of a core; 48 and 225 MB resident |
| With 9,600 groups on 9 nodes | `status` 0.4 s, start of the cluster 1.1 s, export 38 s |
