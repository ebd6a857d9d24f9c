# An import filled only the first cell

**Found by** an independent test of the operator's tools. An export of 9 nodes per region did not fit into 25: the first cell was 98% full, and the second had no video.

**Cause.** An ID fixes its group, so a smaller cluster's videos use only the lowest group numbers. A new map numbered its groups cell by cell.

**Fix.** A new map interleaves the cells' groups in proportion to their capacity. All 800 videos were then imported.

**Cost.** None. Existing maps are unchanged.

**Still open** for a destination that got its cells by growth or from an earlier release, because a group stays in its cell. Import into a cluster that `init` has created at its final size.

**Tests.** `TestImportFromSmallerClusterUsesEveryCell`. `TestImportIntoGrownClusterUsesEveryCell` is the expected failure.
