# An interrupted `demote` ended the pins of a later `promote`

**Found by** an independent test of the clients. After Ctrl-C in `demote` and a successful `promote`, 11 or 12 of 12 videos lost their replicas.

**Cause.** A demotion continues without its caller, and each of its releases ended whichever pin it met.

**Fix.** A release carries the age of its request, and a candidate keeps a pin that is younger. Dropping the queued requests of a departed caller would not have covered a running batch.

**Cost.** One appended field, which nodes of 0.3.0 ignore. A `demote` that a `promote` overtakes fails.

**Test.** `simulation.TestAbandonedDemotionKeepsLaterPin`.
