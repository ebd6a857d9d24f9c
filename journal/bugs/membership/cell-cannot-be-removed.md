# Removing a cell

**Found by** an independent test of the operator's tools. The machines of an added cell never started. Listings and exports failed, and `cluster remove` of those nodes was refused.
An old cell cannot be drained below `stripe.width` machines per region either.

**Cause.** A group can neither leave its cell nor be deleted.

**Tried and discarded.** When a change removed every node of a cell, the planner recreated its groups, empty, in the first cell. That is a valid map, and it passed the test below.
On processes the removal was still refused, also after `repair.delay`: a silent cell is a mass failure, so its nodes are not marked down, and silent nodes may be removed only within the fault budget.

| Option | Verdict |
| --- | --- |
| Slots move between cells, so that all cells share the videos | Not built. A starting node asks only its own cell for a newer map, and concludes from the silent nodes of that cell that no write was acknowledged elsewhere. Both would become false |
| The departing cell merges into one other, and is then drained inside it | **Chosen.** Only the planner changes. The price is that one cell needs all the space, and has twice the nodes during the drain |
| A durable record of each node's first start proves that a cell is empty | Not built: every first start would need the controllers. The operator states it with `--accept-data-loss` |

On 75 processes, a cell of 39 nodes with 3,100 of 6,000 small videos drained in 33 s. With its nodes killed, an export verified every video.

An independent test then drained a cell whose nodes were all stopped. The merge was accepted, no slot could move, and `remove --accept-data-loss` was
refused from then on, because those nodes were no longer a whole cell. A merge now needs both cells within the fault budget.

The merge did not check space either, so a drain could stop for good with the receiving cell full. Heartbeats now report stored bytes, and the controllers refuse a merge
unless each region has 1.1 times the departing bytes free. A sum of free space would overstate that, because a machine holds at most one slot of a group: each counts
with at most 1/width of the need. Undoing a merge would need the moves between cells of the first option, so it stays irreversible.

Groups [now move between cells](../../growth.md) by a merge that a split undoes, and the merge of a drained cell has the same guards.

**Tests.** `TestAddedCellCanBeRemoved`, `TestCellMergeNeedsSpace`, `TestCellsMergeOnlyIfBothRun`, `TestOnlyAWholeSilentCellCanBeAbandoned`, and in the simulation `TestDrainedCellKeepsItsVideosAndDeletions`.
