# A removal relied on heartbeats instead of records

A review of the removal guard wiped a region, paused the four other holders of a video for 6 s, and removed them. The command accepted, and up to 5 of 200 videos
stayed unreadable after the nodes resumed. The guard also counted as holders a replaced node that was still being repaired, and one that had failed under 3 s before.

**Cause.** The controllers decide by the map and by heartbeats, neither of which says what a node stores.

**Fix.** The node that receives `remove` or `rebuild-region` gets the plan, and runs the status's comparison of records on the affected groups without the removed nodes.
It refuses unless every video stays readable and listed, and enough candidates are complete for no video to be unknown.
The controller commits only if no other node was removed since; otherwise the check runs again.
No check can tell a stopped node from a destroyed one, so after a real loss beyond the fault budget the operator passes `--accept-data-loss`.

**Limits.** Three gaps were closed later: [older nodes that are being repaired](../upgrades/removal-trusted-replaced-older-nodes.md),
[old copies](removal-among-old-copies.md), and [a request to an older node](../upgrades/removal-through-older-node.md).

**Cost.** A plan and its application each take about as long as a status, and a refusal takes 15 s.

**Tests.** `TestRemovalCheckUsesRecords`, `TestConcurrentRemovalRepeatsCheck` and `TestRemovalOfStoppedNodeBeyondFaultBudget`.
