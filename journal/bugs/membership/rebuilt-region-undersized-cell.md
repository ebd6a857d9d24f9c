# A rebuilt region gave a cell too little capacity

**Found by** an independent test of large clusters. After `rebuild-region` with 16 identical machines, a cell got 7 instead of its 12. They filled up, and the status stayed `AT RISK`.

**Cause.** Added nodes were divided by each cell's number of groups. That is not proportional to its data after an import, a partial drain, or growth with larger disks.

**Fix.** If each former node of a rebuilt region has a replacement that is at least as heavy, on as many machines, the replacement takes its cell.
Any other added node goes first to a cell that is lighter in its region than in both others, which also covers the replacement of single machines.

**Rejected.** The second rule alone fails for cells of different disk sizes: each cell first gets `stripe.width` + 1 machines, and so the light cell takes heavy ones.

**Limits.** Nodes never change cells. A cell that an earlier release has left too small needs more nodes, which now go to it.

**Tests.** `TestRebuiltRegionKeepsCapacityOfEachCell`, `TestAddedNodesJoinCellThatLacksCapacityOfOtherRegions`.
