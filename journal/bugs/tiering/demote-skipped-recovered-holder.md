# `demote` left a replica on a holder that had recovered

**Found by** traces of `TestCrossRegionTraffic` on two busy cores. In 6 of 29 runs a replica outlasted a successful `demote`, and at times its region then needed no rebuild.

**Cause.** A peer that was late once counts as stalled for at least 5 s, and demotions skip it without a request. After 2 s a forced demotion regards it as absent, although it may long have recovered.

**Fix.** A forced batch also sends one commit to each stalled candidate, and does not wait for it. A vote within 1 s ends the stall. The final inspection then finds the replica, and a second attempt releases it.
An inspection would be a wrong probe, because it needs no disk write. No replica remained in 24 further runs.

**Cost.** One call per forced batch and stalled candidate. A holder whose vote arrives after the inspection still releases its own replica later.

**Test.** `TestForcedDemotionReleasesReplicaOfRecoveredHolder`.
