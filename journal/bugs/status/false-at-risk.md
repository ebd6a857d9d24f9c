# Durable videos counted as at risk

An independent test of histories killed two nodes, and the status counted every promoted video, although each had five or six replicas.
Earlier runs had seen `AT RISK` in bulk loads and on nearly full disks, where writes skip different holders.

The status judged a committed video by its stripe alone, and assumed that all holders lack the same videos. It now [inspects](status-by-records.md) the videos with a replica
if their stripes are at risk or their digests differ. Nodes of 0.3.0 list no promoted video, so the count can stay too high during an upgrade.

Tests: `TestPromotedVideoIsNotAtRiskWithDurableReplicas` and `TestSkippedHoldersPutNoVideoAtRisk`.
