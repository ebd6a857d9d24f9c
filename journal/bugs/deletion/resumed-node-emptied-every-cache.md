# A resumed node emptied every cache

**Found by** an independent review of the [audits](power-loss-after-delete.md).

**Symptom.** A node was paused during a rolling restart. When it resumed, every cache of the cluster was emptied, although at most two machines had been down at once.

**Cause.** Its audit counted every restart since the start of its pause as one simultaneous loss. An audit that stayed pending in an isolated region did the same.

**Fix.** A restart counts only within 5 s of the predecessor's last answer, or of the round that first found the budget exceeded. Silent candidates count as before.

**Cost.** A loss beyond the budget empties no cache if its nodes restart later than that, and before any node can audit it. They still announce the tombstones that they replay.

**Test.** The two cases "during rolling restart" of `simulation.TestAuditKeepsCachesWithinFaultBudget`.
