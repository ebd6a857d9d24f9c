# A controller that hung during a recovery later reverted the map

**Found by** an independent test of the operator's tools. The founder was paused during `cluster recover`, the operator recovered on another controller, and raised the stripe width.
When the first resumed, every process installed its old map: 200 of 250 videos were unreadable, and `status` said `HEALTHY`.
The manual also warned against recovering on both sides of a partition, which nothing prevented.

**Cause.** The founder chose its generation by itself, and nobody recorded it until it was published. A later recovery could get a lower one, and the former quorum could continue meanwhile.
The nodes that had to answer were a majority or all but the fault budget, and two such sets can be disjoint.

**Fix.** The first phase of Paxos, on the nodes. A majority durably reserves the generation, provided that its map is no newer than the base, and then installs no map of a lower one.
Heartbeats report a reservation, so a former quorum stops. A second check on the founder would only have narrowed the window.

**Cost.** A recovery that fails after its reservation must be repeated, even if the old quorum returns. A recovery without a majority of the nodes, as with four of nine machines, needs `--accept-minority`,
and a node needs one writable disk to count. The reservation starts with format version 3.

**Tests.** `TestReservationRefusesEarlierGenerationsAfterARestart`, `TestRecoveryNeedsAMajorityOrTheFaultBudget`, and the scenario "failed recovery is repeated" of `TestClusterScenarios`.
