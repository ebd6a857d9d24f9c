# A removal ignored a lost region

Two independent tests, of the operator's tools and of client histories, wiped a region and then removed two running nodes of each other region.
The command accepted, and up to 14 of 200 videos became unreadable. `rebuild-region` also accepted a running region while another was lost.

**Cause.** The guard took the map's states for liveness, but a lost region's nodes stay `active` by design. `rebuild-region` had no guard.

**Fix.** The controller passes the nodes without a recent heartbeat to the planner, which counts them as lacking whenever either command removes a running node.
The first version applied this to the removal of silent nodes too. Then many added nodes that never started could not have been removed, so those removals keep the earlier rule.

**Limits.** A node that failed in the last 3 s counts as running, as does a replaced one that is still being refilled: heartbeats do not say what a node has.
A [check of the records](removal-ignored-records.md) now covers both.

**Cost.** If a node is silent within 5 s of a controller's start or stop, a removal waits out that period.

**Tests.** `TestRemovalCountsSilentNodes`, and "lost region blocks removals" in `TestDamageScenarios`.
