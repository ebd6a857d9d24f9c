# Moving a region failed with cells of unequal size

**Found by** an independent test of membership changes. A region with cells of 4 and 12 nodes got a new site of 8 machines. The small cell received 2, so the runbook's drain was refused.

**Cause.** Added nodes were divided by capacity. The preference for a cell that lacks machines counted those of the old site.

**Fix.** An addition with at least 90% of the region's capacity, and with enough machines, first gives each cell as many as its widest stripe needs.

**Cost.** A small cell may get more than its share of such an addition, also if the old nodes stay.

**Test.** `TestRegionMovesToFewerMachines`.
