# Lost pinned replicas waited behind repair, one at a time

**Found by** a review of the limits that the journal records.

**Symptom.** While a wiped primary repaired its fragments, it restored four pinned videos per second, however small. In the simulation, 60 videos of 100 bytes took 16 s.

**Cause.** Each video waited for the rate limiter on its own, behind a batch of repair that takes up to a third of a second.

**Fix.** The missing replicas of all groups are charged in batches of 1 MiB, as those of a handoff are.

**Cost.** The node lists all missing replicas before it restores one. They still share `repair.bytes_per_second` with repair, because priority would let pins starve the repair of videos at risk.

**Test.** `TestLostPinnedReplicasDoNotWaitBehindRepair`.
