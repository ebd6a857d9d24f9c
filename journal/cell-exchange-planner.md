# Planning exchanges between cells, and the upload limit

[Growth](growth.md) chose the protocol: merge two cells, move groups, split. This entry has the planner's decisions.
All figures but those of the last section are from simulations without failures:

```sh
go test ./internal/core/placement -run Year -v -growth-table
```

## Sides

The first plan gave the planner a pool per side, and refused most changes during an exchange. Both were dropped before they were built.

| Question | Choice | Reason |
| --- | --- | --- |
| How does the planner know the sides? | It works on a *split view*, a copy in which each side is a cell, and merges the result again | Additions, growth, widths, imports and the checks of spare machines need no case of their own. A holder on the wrong side counts as draining |
| Is `rebuild-region` refused during an exchange? | No | No move ends in a lost region, so neither the exchange nor its cancellation would. Each would wait for the other |
| And the loss of a whole side? | `remove --accept-data-loss` drops the exchanges, and the cells stay merged | The same deadlock |
| Which number has the merged cell? | The higher one | The count of cells stays the same, so an added cell cannot take the other number |
| When are the groups chosen? | All at the command | The operator confirms the plan that runs, and several new cells share one common fill |
| What does a cancellation do with a move in progress? | It reverses it | Ending it first would copy the slot twice more |

A property test found that another change can take the spare machine of a queued exchange, if machines have nodes in both cells.
Refusing such changes failed the same test: `rebuild-region` assigns its slots after that check. So the exchange waits before its first move and says why, and a repair never waits for a rebalance.

**A drained cell** now has the guard `MoveAwaitsMergedMap` too, without a field in the map. Until its first move, a group of that cell has no holder that stays.
Such a group moves only once a durable set of its holders has persisted its version, which the merge raises.

## Groups of unequal size

Nodes report their bytes, not those of each group. A donor gives every k-th group by number, because adjacent groups have a common history.
That levels the cells. But the planner counts slots, and a cell's groups then differ in size with a coefficient of variation of 0.7 to 1.7.

The table has 2 cells that grow to 12, at width 9 and a fill of 90%. The deviation is the standard one of a node's fill in its cell, in points, after the last rebalance.

| Option | Deviation in donors | In the receiver | Fullest node of the year |
| --- | --- | --- | --- |
| Count slots only | 2.5 to 4.0 | 3.9 | 97.7% |
| A donor's node with large slots gives old ones and takes new ones | 1.8 to 3.6 | 4.0 | 97.2% |
| **And the old groups go to the receiver's nodes with small slots** | **1.9 to 2.6** | **0.7** | **95.8%** |

Both rules keep the counts, and apply only in the two cells of an exchange. Pools for old and new groups were not built: they need a permanent mark on each group, and would change every later plan.
So a node that joins such a cell later gets slots of random sizes.

## The upload limit

A fixed limit leaves 8% of the year's uploads without space. A limit only during a rebalance leaves a new cell hot until someone runs the command.
So the limit is on by default, and lifts as the fullest cell runs out of space. The *headroom* is that cell's free space divided by the emptiest one's.

This is a year at a fill of 80% **without any rebalance**. *Replicas* is the worst ratio of the busiest cell to the others, and *fuller by* compares the fullest cell with no limit, in points.

| Limit | Replicas, from 50 cells | Fuller by | Replicas, from 3 cells | Fuller by | Uploads without space |
| --- | --- | --- | --- | --- | --- |
| None | 5.1 | | 5.0 | | 0 |
| Fixed | 3.8 | 6.2 | Not run | | 8.4% |
| Lifts between headrooms of 12.5% and 10% | 5.1 | 1.6 | 8.3 | 4.4 | 0 |
| **Lifts between 16% and 14%** | **5.1** | **0.7** | **6.3** | **2.8** | **0** |

**The limit alone only postpones the load, and in a small cluster it then is higher than without it.** The old cells have filled meanwhile, and the new one less. That was not expected, and is why the limit lifts early.
No weights can do better for a year: with five times the free space, the new cell must take five times the bytes in the end. The default gives the operator the time to start a rebalance, in a cluster that is up to 84% full.

During a rebalance the limit does not lift. It divides a weight by at most 32, so uploads avoid full cells even if the rebalance is stuck.

The limit is 1.7 and not 2, because new weights need a change of a tenth, and because 2,000 uploads measure a ratio of 2 with a standard deviation of 0.09.
It compares a cell with those that have no limit, so that two new cells do not raise each other's. A cell of much larger disks keeps the share of its weight.

## Results

With a rebalance after each added cell:

| Model | Fill | Replicas | Their reads | Fullest cell | Fullest node | Fuller by | Bytes moved per byte stored |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Real maps, 3 to 18 cells of width 9 | 80% | 1.87 | 1.82 | 84.4% | 85.7% | 0 | 0.98 |
| | 90% | 1.74 | 1.62 | 92.8% | 97.2% | 0 | 0.99 |
| Cells only, from 50 | 80% | 1.70 | 1.21 | 84.4% | | 0.02 | 0.98 |
| | 90% | 1.71 | 1.25 | 94.1% | | 0.08 | 0.98 |
| | 95% | 1.71 | 1.43 | 98.3% | | **0.21** | 0.97 |

At 95%, a cell that waits for its turn exceeds the tolerance of 0.1 points. With a limit of 2 it was 0.05.
A donor evens out its nodes after it has given groups away, so 5% to 17% more bytes move than the plan says, in the cases of `TestRebalanceLevelsTheChosenCells`.
Each growth restores the donors' number of groups, so the 18 cells have 4,725 groups instead of 3,456.

On 192 local nodes, a fourth cell had five times the free space of the other three, and no rebalance ran. Of 2,000 uploads, a new node wrote 1.71 times an old node's replicas, and served 1.74 times its reads.
That is one run. Without the limit, the same test had given 4.7 to 4.9.

[An independent check](independent-check-of-rebalance.md) has since settled what a node that is down during an exchange means for removals.
