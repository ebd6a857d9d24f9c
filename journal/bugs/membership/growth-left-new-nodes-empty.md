# A small growth step left the old nodes full

**Found by** an independent test of the operator's tools. After `add --grow` from 10 to 18 nodes per region, the old nodes filled up while the new ones were half empty, and uploads failed.

**Cause.** The new nodes got 96 of their 108 slots from new, empty groups, so each old node gave away only 9% of its data. They were fewer than the stripe width, so every new group also had an old node, and no upload weights could fill them alone.

**Fix.** If the added nodes cannot hold most new groups by themselves, those groups are spread over the whole cell, and the added nodes take their share of the existing slots.
All 630 further uploads were then stored and demoted.

**Cost.** Such a step moves about as much data as an addition without `--grow`. A cluster that has already grown this way is not rebalanced.

**Test.** `TestSmallGrowthSharesExistingVideos`.
