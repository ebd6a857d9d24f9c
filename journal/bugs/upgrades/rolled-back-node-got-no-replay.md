# A node that was rolled back got no replay of deletions

**Found by** an independent review of the [pulled deletions](../deletion/pulled-deletions.md), from the code.

**Symptom.** A node that restarted with release 0.3.0 among newer nodes knew of no earlier deletion. It could so cache a deleted video from a holder that lagged.

**Cause.** Release 0.3.0 expects its neighbors to repeat their last 1,024 deletions after its first announcement. Newer nodes copy a history instead, and had dropped that replay.

**Fix.** An announcement says whether its sender copies histories. One that does not gets the replay again.

**Cost.** One appended field.

**Test.** `simulation.TestRolledBackNodeGetsRecentDeletions`.
