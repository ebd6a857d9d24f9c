# Growth without a hot new cell

`cluster rebalance` moves old groups into a new cell. This entry has that choice, the protocol and its checks. [The planner and the upload limit](cell-exchange-planner.md) have their own.

## Problem

Uploads [follow free space](upload-weights.md), and new videos are the hottest. So a new cell among cells that are 80% full gets five times an old node's replicas and reads.
The target is at most twice, with no old cell fuller than before, and with the existing IDs.

## A simulated year

```sh
go test ./internal/core/placement -run GrowthPoliciesOverAYear -v -growth-table
```

The library grows from 25 to 146 PB, in steps of six hours. The fleet starts with 50 equal cells, and gets another whenever its fill would exceed a constant.
Uploads follow the product's `computeUploadWeights`. The demand for a video halves each day, and a machine receives at most 380 MB/s of moves.
**The simulation has cells, not nodes or groups**, so it leaves out the balance within a cell, the size of a group, and failures.

| Policy | Meaning |
| --- | --- |
| Free space | That of release 0.6.0 |
| Fixed limit | No cell gets more than twice the mean uploads of the others |
| Replica groups | The ID names two groups. Stripes follow free space, and replicas are spread evenly |
| Moves from N | The product's limit of 1.7, and the N fullest cells move groups into the new one until all of them have one fill |

Each figure is the worst of the year. The ratios compare the busiest cell with the mean of the others. *Fuller by* is the largest excess of the fullest cell over that of *Free space* at the same time, in percentage points.

| Fill | Policy | Replicas | Their reads | Reads of recent stripes | Fullest cell | Fuller by | Uploads without space | Bytes moved per byte stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80% | Free space | 5.1 | 4.8 | 4.8 | 100% | | 0 | 0 |
| | Fixed limit | 3.8 | 3.5 | 3.5 | 100% | 6.2 | 8.4% | 0 |
| | Replica groups | 1.0 | 1.0 | 4.8 | 100% | 0 | 0 | 0 |
| | Moves from 1 | 2.6 | 2.3 | 2.3 | 99.8% | 2.4 | 0 | 0.61 |
| | Moves from 4 | 1.7 | 1.5 | 1.5 | 91.3% | 0.06 | 0 | 0.88 |
| | Moves from 8 | 1.7 | 1.3 | 1.3 | 87.2% | 0.03 | 0 | 0.94 |
| | **Moves from 16** | **1.7** | **1.2** | **1.2** | **84.4%** | **0.02** | **0** | **0.98** |
| | Moves from 32 | 1.7 | 1.2 | 1.2 | 85.5% | 3.8 | 0 | 1.00 |
| 90% | Free space | 10.5 | 9.1 | 9.1 | 100% | | 0 | 0 |
| | Fixed limit | 9.3 | 6.5 | 6.5 | 100% | 3.7 | 17.7% | 0 |
| | Replica groups | 1.0 | 1.0 | 9.1 | 100% | 0 | 0 | 0 |
| | **Moves from 16** | **1.7** | **1.25** | **1.25** | **94.1%** | **0.08** | **0** | **0.98** |
| 95% | Free space | 21.3 | 17.0 | 17.0 | 100% | | 0 | 0 |
| | Fixed limit | 17.7 | 10.1 | 10.1 | 100% | 2.0 | 21.8% | 0 |
| | Replica groups | 1.0 | 1.0 | 17.0 | 100% | 0 | 0 | 0 |
| | Moves from 4 | 3.9 | 3.0 | 3.0 | 100% | 0.9 | 0 | 0.85 |
| | **Moves from 16** | **1.7** | **1.4** | **1.4** | **98.3%** | **0.21** | **0** | **0.97** |

The fixed limit's ratios exceed 2 once the old cells are full, because those then lower the mean. With moves, a cell is fuller than without them only while it waits for its turn.

### Wrong guesses

- **Without moves, old cells do not stay at the fleet's fill.** Each keeps a share of the uploads, so they reach 100% although the fleet is 80% full. They then have no space to repair a lost machine.
- **Splitting a cell in two is not enough.** That is the row with one donor. Both halves are then emptier than the rest, and at 90% one gets five times the replicas.
- **More donors are not always better.** With 32 of 50 cells, the next new cell often picks donors that an unfinished move will empty anyway, and other cells wait longer. That cause is inferred, not traced.

## Choice: moves

Both designs meet the target, moves within a tenth of a point of fill, or a fifth at 95%.

| | Replica groups | Moves |
| --- | --- | --- |
| Hard disks of a new cell | Keep 5 to 21 times the demotions, and 5 to 17 times the reads of recent stripes. The [sizing guide](../docs/scaling.md#hard-disks-per-machine) has 0.5 disks of demotion per machine, which becomes 2.5 to 10 | At most twice |
| Old cells | Full | Within 5 points of the fleet |
| Bytes moved | None | Each stored byte about once more, within its region: by calculation 6.8 GB/s in the fleet, or 2.8 MB/s for each of 2,400 machines |
| Protocols | Every release, delete, lookup and listing spans two groups with two versions. The ID's group is read in 272 lines of 94 files, and the ID needs a new format | The planner and the leader |
| An import into a grown cluster | [Would still fill one cell](bugs/export/import-filled-one-cell.md) | The same command spreads it |

## Moving a group without a move between cells

The [earlier prototype](bugs/export/import-filled-one-cell.md) let a group have holders in two cells, and was undone, because a starting node asks only its own cell for a newer map.
A [merge](bugs/membership/cell-cannot-be-removed.md) avoids that, but was permanent. So a move is three steps, for one donor at a time:

1. **Merge** the donor and the receiver. The map remembers each node's and each group's *side*.
2. **Move** the slots of the chosen groups to the receiver's side, by ordinary moves within one cell.
3. **Split** the cell along its sides.

Every slot is in its group's cell in every map, so stop sets, removals and the data path are unchanged. The price is a cell of twice the size for about an hour per donor.

The map has the whole queue of exchanges, and one pure function, `placement.AdvanceExchange`, derives the next step. The leader and the simulation both call it. Heartbeats add only the epoch of the map on the node's disks.

## The model, and what its review found

`spec/cells` moves a group there and back, through three cells, and after a cancellation, with any node on any older map. In none of the 617,825 states does a starting holder serve under a map that misses a write.

| Guard | Without it, in the model | And in the simulation of the product |
| --- | --- | --- |
| `MergeRaisesVersion`: the merge gives each departing group a new version | A holder asks nodes that have only the merged map, in which its group is unchanged. 13 steps | It serves a deleted video |
| `MoveAwaitsMergedMap`: a durable set of the donor's nodes persists the merge before any slot moves | A holder with the map from before the merge asks only the donor, in which nobody knows of it. 5 steps | It serves a deleted video |
| `SplitAwaitsMoves` | A holder on the donor's side gets the split map, and misses the later moves. 7 steps | The map is invalid |
| `StartAsksWholeCell` | 6 steps | It had its guard already |

**The first model was wrong about the product, and lacked the first guard.** It let any newer map stop a starting holder. The real one serves unless a peer has a later version of that group.
So the persisted merge would have protected nothing. An independent review, by a model, found that by comparing the model with each use of a cell in the code:

| Use of a cell | Across a merge or a split |
| --- | --- |
| The check of a starting holder | The first two guards. A node with the merged map asks both sides, so the split needs no wait |
| The drain of a whole cell | It had neither guard, and has both at format version 4. Without either, the simulation serves a deleted video. That needs the whole cell to stop just after the command |
| Stop sets | **A second finding.** A set could have a machine of each cell of a queued exchange, and still be stopped when they merge. They now count as one cell from the command on. With one receiver, that doubles the sets |
| The log of deletions, its overlay and its cursors | They are per node. The cell only supplies substitutes |
| Lookups, heat reports, summaries, resolvers and play URLs | They derive a route from each map, and the called node checks its own |
| Records that a down node keeps | It hands them off after the split too, because it scans its stored groups. [The check of a removal](independent-check-of-rebalance.md) had to learn which groups were exchanged |
| `status` and `cluster show` | They show the sides. With the merged number, the manual's command for retiring a cell would have drained both |

The model lets a move end without its previous holder, and assumes that a node keeps its map or counts as silent. The [limit for old maps](bugs/deletion/old-map-served-deleted.md) is the same as within a cell.

In the simulation a holder returns with the map of each step, a region is lost and rebuilt in the middle, and an exchange is canceled.
100 random schedules of faults ended 126 exchanges without a violation, and CI runs 8 of them. A test with real controllers stops the leader during the moves.

## On processes

One run, on 48 nodes of one busy 8-core machine: three cells of 4 nodes per region at width 3, filled to 78% to 82% with 1,752 cold videos of 1 MiB, and a fourth, empty cell.
Each measurement is about 2,000 uploads of 20 kB at random nodes, and three reads of each. The ratios compare a new node with an old one.

| | Fill of the old cells | Of the new one | Its upload weight | Replicas | Bytes read from them |
| --- | --- | --- | --- | --- | --- |
| 15 s after the cell has formed, with the upload limit | 78% to 82% | 6%, its reserve | 36% | **2.13** | **2.11** |
| After the rebalance | 53% to 56% | 57% | 24% | 0.99 | 1.00 |

The first row misses the target, although its weight gives 1.7. The gateway weights changed during it. They had probably counted no uploads at the new cell, whose gateways then keep all of theirs. That is inferred from the log, and [a test has since reproduced it](independent-check-of-rebalance.md).

The plan was 1.4 GB in three exchanges, and took 83 s, in which a merge waited 2 s for its persistence. The rest went to the slot moves, over about 110 maps. So the plan's duration, from the bytes alone, is only a lower bound: it said 1 s.
Meanwhile all 2,748 reads had the right bytes, all 193 deletes succeeded, and all 2,545 reads of videos that were deleted 5 s before got `410`. Afterwards the 1,559 other videos read back.
`status` said `DEGRADED` for most of that time, as in a drain, with no video at risk. No rebalance has run on separate machines, on hard disks, or with a failure of a real process.

## Related changes

**`cluster add --hold`** puts the nodes into a cell without groups, which the planner already had for additions beyond 100 nodes per cell. Small additions so move nothing, and the plan names what they would move otherwise.

**Days until full** is a region's free capacity divided by the growth of its fragments.

| Source of the rate | Verdict |
| --- | --- |
| `predict_linear` in Prometheus | `status` would lack it, and the refill of one machine would look like growth |
| Uploaded bytes | Ignores deletes, so a library of constant size would always alert |
| **Each node's fragment bytes, in intervals of ten minutes without repairs and moves** | Chosen. It is kept in memory, so a restart needs 70 minutes for a new figure |
