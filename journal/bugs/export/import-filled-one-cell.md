# An import filled only the first cell

**Found by** an independent test of the operator's tools. An export of 9 nodes per region did not fit into 25: the first cell was 98% full, and the second had no video.

**Cause.** An ID fixes its group, so a smaller cluster's videos use only the lowest group numbers. A new map numbered its groups cell by cell.

**Fix.** A new map interleaves the cells' groups in proportion to their capacity. All 800 videos were then imported.

**Cost.** None. Existing maps are unchanged.

**A destination that got its cells by growth** or from an earlier release still fills its first cells first. [`cluster rebalance`](../../cell-exchange-planner.md) then spreads those groups, and the import resumes.

**Tried and undone: moving groups between cells.** A prototype let a holder be outside its group's cell at format version 3, interleaved the groups again on request, and evacuated their slots by ordinary moves.
On 48 real nodes in cells of 4 and 12 per region, the moves ended in 22 s, and all 400 videos read back. It was not kept, for three reasons:

- An ID does not tell an imported video from the destination's own, so a group moves with all its videos: 2,493 of 3,300 stored records changed their cell.
  Growth promises to move no data, and the import of one video must not start such a move. It needs a command of its own.
- The stop sets still paired machines of both cells while groups had holders in both.
- A node that starts with an old map asks only its own cell, and the check of a removal selects groups by cell too. Neither was tested with a group in two cells.

**Tried in the planner: merging the cells.** With two cells of 16 nodes per region joined into one, the planner moved no slot, because every node already had its share of the slots.
The imported groups stayed on 48 of the 96 nodes. Spreading them needs the size of each group, and moves the same data as above.

**Tests.** `TestImportFromSmallerClusterUsesEveryCell`, and `TestImportIntoGrownClusterUsesEveryCell` with a rebalance.
