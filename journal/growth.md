# Growth without a hot new cell

A design is chosen and model-checked. **Moves between cells are not built**, and the last section is their plan. `cluster add --hold` and the days until full are built.

## Problem

Uploads [follow free space](upload-weights.md), and new videos are the hottest. So a new cell among cells that are 80% full gets five times an old node's replicas and reads.
The target is at most twice, with no old cell fuller than today, and with the existing IDs.

## A simulated year

```sh
go test ./internal/core/placement -run GrowthPoliciesOverAYear -v -growth-table
```

The library grows from 25 to 146 PB, in steps of six hours. The fleet starts with 50 equal cells, and gets another whenever its fill would exceed a constant.
Uploads follow the product's `computeUploadWeights`. The demand for a video halves each day, and a machine receives at most 380 MB/s of moves.
**The simulation has cells, not nodes or groups**, so it leaves out the balance within a cell, the size of a group, and failures.

| Policy | Meaning |
| --- | --- |
| Free space | Today's |
| Limit | No cell gets more than twice the mean uploads of the others |
| Replica groups | The ID names two groups. Stripes follow free space, and replicas are spread evenly |
| Moves from N | The limit, and the N fullest cells move groups into the new one until all of them have one fill |

Each figure is the worst of the year. The ratios compare the busiest cell with the mean of the others. *Fuller by* is the largest excess of the fullest cell over today's at the same time, in percentage points.

| Fill | Policy | Replicas | Their reads | Reads of recent stripes | Fullest cell | Fuller by | Uploads without space | Bytes moved per byte stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80% | Free space | 5.1 | 4.8 | 4.8 | 100% | | 0 | 0 |
| | Limit | 3.8 | 3.5 | 3.5 | 100% | 6.2 | 8.4% | 0 |
| | Replica groups | 1.0 | 1.0 | 4.8 | 100% | 0 | 0 | 0 |
| | Moves from 1 | 2.0 | 2.05 | 2.05 | 98.8% | 1.0 | 0 | 0.60 |
| | Moves from 4 | 2.0 | 1.5 | 1.5 | 91.3% | 0.03 | 0 | 0.88 |
| | Moves from 8 | 2.0 | 1.3 | 1.3 | 87.2% | 0.03 | 0 | 0.94 |
| | **Moves from 16** | **2.0** | **1.2** | **1.2** | **84.3%** | **0.01** | **0** | **0.98** |
| | Moves from 32 | 2.0 | 1.3 | 1.3 | 85.5% | 3.9 | 0 | 1.00 |
| 90% | Free space | 10.5 | 9.1 | 9.1 | 100% | | 0 | 0 |
| | Limit | 9.3 | 6.5 | 6.5 | 100% | 3.7 | 17.7% | 0 |
| | Replica groups | 1.0 | 1.0 | 9.1 | 100% | 0 | 0 | 0 |
| | **Moves from 16** | **2.0** | **1.3** | **1.3** | **94.1%** | **0.07** | **0** | **0.98** |
| 95% | Free space | 21.3 | 17.0 | 17.0 | 100% | | 0 | 0 |
| | Limit | 17.7 | 10.1 | 10.1 | 100% | 2.0 | 21.8% | 0 |
| | Replica groups | 1.0 | 1.0 | 17.0 | 100% | 0 | 0 | 0 |
| | Moves from 4 | 2.4 | 2.2 | 2.2 | 100% | 1.4 | 0 | 0.85 |
| | **Moves from 16** | **2.0** | **1.4** | **1.4** | **98.3%** | **0.05** | **0** | **0.97** |

The limit's ratios exceed 2 once the old cells are full, because those then lower the mean. With moves, a cell is fuller than today only while it waits for its turn.

### Wrong guesses

- **Today's old cells do not stay at the fleet's fill.** Each keeps a share of the uploads, so they reach 100% although the fleet is 80% full. They then have no space to repair a lost machine.
- **Splitting a cell in two is not enough.** That is the row with one donor. Both halves are then emptier than the rest, and from 90% on uploads lack space.
- **More donors are not always better.** With 32 of 50 cells, the next new cell often picks donors that an unfinished move will empty anyway, and other cells wait longer. That cause is inferred, not traced.

## Choice: moves

Both designs meet the target, moves within a tenth of a point of fill.

| | Replica groups | Moves |
| --- | --- | --- |
| Hard disks of a new cell | Keep 5 to 21 times the demotions, and 5 to 17 times the reads of recent stripes. The [sizing guide](../docs/scaling.md#hard-disks-per-machine) has 0.5 disks of demotion per machine, which becomes 2.5 to 10 | At most twice |
| Old cells | Full | Within 5 points of the fleet |
| Bytes moved | None | Each stored byte about once more, within its region: by calculation 6.8 GB/s in the fleet, or 2.8 MB/s for each of 2,400 machines |
| Protocols | Every release, delete, lookup and listing spans two groups with two versions. The ID's group is read in 272 lines of 94 files, and the ID needs a new format | The planner and the leader |
| An import into a grown cluster | [Still fills one cell](bugs/export/import-filled-one-cell.md) | The same command spreads it |

## Moving a group without a move between cells

The [earlier prototype](bugs/export/import-filled-one-cell.md) let a group have holders in two cells, and was undone, because a starting node asks only its own cell for a newer map.
A [merge](bugs/membership/cell-cannot-be-removed.md) avoids that, but was permanent. So a move is three steps, for one donor at a time:

1. **Merge** the donor and the receiver. The map remembers each node's and each group's *side*.
2. **Move** the slots of the chosen groups to the receiver's side, by ordinary moves within one cell.
3. **Split** the cell along its sides.

Every slot is in its group's cell in every map, so stop sets, removals and the data path are unchanged. The price is a cell of twice the size for about an hour per donor.

`spec/cells` moves a group there and back, with any node on any older map. In none of its 297,692 states does a starting holder confirm a map that misses a write.

| Guard | Without it |
| --- | --- |
| `MoveAwaitsMergedMap`: a durable set of the donor's nodes persists the merge before any slot moves | A holder with the map from before the merge asks only the donor, in which nobody knows of it. 5 steps |
| `SplitAwaitsMoves` | A holder on the donor's side gets the split map, and misses the later moves. 7 steps |
| `StartAsksWholeCell`, which the product has | 6 steps |

The model lets a move end without its previous holder, and assumes that a node keeps its map or counts as silent. Today's merge lacks the first guard.
It requires the departing cell to run at that time, so only a cut in the following seconds leaves its nodes without the map. It should get the guard too.

## What is built

**`cluster add --hold`** puts the nodes into a cell without groups, which the planner already had for additions beyond 100 nodes per cell. Small additions so move nothing, and the plan names what they would move otherwise.

**Days until full** is a region's free capacity divided by the growth of its fragments.

| Source of the rate | Verdict |
| --- | --- |
| `predict_linear` in Prometheus | `status` would lack it, and the refill of one machine would look like growth |
| Uploaded bytes | Ignores deletes, so a library of constant size would always alert |
| **Each node's fragment bytes, in intervals of ten minutes without repairs and moves** | Chosen. It is kept in memory, so a restart needs 70 minutes for a new figure |

**The limit is not built.** Alone it would meet the target in a short test, and it leaves 8% of the simulated year's uploads without space.

## Plan

Two engineers, for an hour. Paths are under `internal/`, and everything needs format version 4.

| Part | File | Work |
| --- | --- | --- |
| A | `core/clustermap/{encode,decode,validate}.go` | `Map.Exchange`: the merged cell, the index that the split restores, the receiver's nodes, the groups to move, the epoch of the merge, and the remaining donors |
| A | `core/placement/exchange.go` | `StartExchange` reuses `mergeCell` and `checkMergedCellsRun`. It picks whole groups by their stored bytes, up to the common fill, and checks the space as `CheckMergeSpace` does. `EndExchange` splits once no slot has a holder or a previous holder on the wrong side |
| A | `core/placement/{pool,evacuate,rebalance}.go` | Build one pool per side. A slot on the wrong side leaves like that of a draining node. **Balance old and new groups apart**, because the planner counts slots, and a moved group is far larger than a new one. Refuse merges, removals of cells and `rebuild-region` during an exchange |
| A | `core/placement/weights.go` | Limit a cell to twice the mean of the others, per node, only while an exchange fills it. Without one, the weights stay as today |
| B | `control/controller` | The leader starts the moves once the heartbeats of a durable set of the donor report the merge as persisted. It then splits, and starts the next donor. All state is in the map, so another leader continues |
| B | `cmd/coralreel`, `control/membership/protocol` | `cluster rebalance [--donors 16] [--cancel]`, with a plan of the bytes and the hours. A cancellation turns the unfinished groups around. `status` shows the progress |
| B | `datapath/simulation` | `TestDrainedCellKeepsItsVideosAndDeletions` for an exchange, with a holder that returns with the map of each step. One mutation guard for each of the first two guards |
| B | `core/placement/growth_test.go` | `TestImportIntoGrownClusterUsesEveryCell` loses its expected failure, and the year runs on real maps of a few cells |

Heartbeats report stored bytes by node, not by group. Until they do, a group counts as the mean of its cell.
That estimate is the plan's main risk: an error shows only as an uneven fill, which the weights then correct slowly.
