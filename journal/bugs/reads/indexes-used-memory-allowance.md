# Indexes counted as requests in progress, so a node refused for good

**Symptom.** An idle node with `cache.memory_bytes = "320GiB"` answered every upload and cache miss with `503` after its first ten cold reads. It had 89 MB resident.

**Cause.** The [memory allowance](../../memory-allowance.md) exempted only the locators of healthy volumes from the live heap. No refusal frees these other tables:

| Table | Live heap | Alone reaches 1,280 MiB at (arithmetic) |
| --- | --- | --- |
| The cache's ghosts | 5 MiB per GiB of capacity | 256 GiB of cache |
| The cache's index | About 160 bytes per chunk or manifest | 8 million entries |
| The replicas' tables | About 730 bytes per replica, in one run from 20,000 to 60,000 uploads on nine nodes | 1.8 million replicas |
| The locators of a failed volume | 16 bytes per fragment | 84 million fragments |

**Fix.** All four are exempt. The estimate for records never falls, because their tables keep their capacity.

**The option that lost.** Treating whatever remains after a long shortage as exempt needs no estimates. But paused players hold memory for as long, so each shortage would raise the bound.

**Tests.** `TestIndexesCauseNoMemoryShortage`, `TestHeapEstimateFollowsGhostsEntriesAndResizes`, `TestFailedVolumeCountsTowardLocatorBytes`.
