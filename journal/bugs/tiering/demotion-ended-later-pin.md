# An interrupted `demote` ended the pins of a later `promote`

**Found by** an independent test of the clients. After Ctrl-C in `demote` and a successful `promote`, 11 or 12 of 12 videos lost their replicas.

**Cause.** A demotion continues without its caller, and each of its releases ended whichever pin it met.

**First fix.** A release carries the age of its request, and a candidate keeps a pin that is younger. Dropping the queued requests of a departed caller would not have covered a running batch.

An independent review of that fix found two more forms:

- A candidate that lacked the later pin recorded the demotion under the current time, which superseded the pin at the next exchange. The record now has the time of the request.
- A release that waited in a paused node's socket counted as new. The node now derives the time in transit from the age of its own lease, so no clocks are compared, and a release with an unknown lease ends no pin.
  The lease's age alone was not enough, because a retry gets a lease that is younger than the pin.

**Second fix.** The derived time was a lower bound, so a pin still ended if both the commit and the release were late at one candidate.
[One version per request](pin-versions.md) has replaced all of these ages.

**Cost.** A `demote` that a `promote` overtakes fails.

**Tests.** `simulation.TestDemotionWithDelayedCommitAndReleaseKeepsLaterPin`, `simulation.TestAbandonedDemotionKeepsLaterPin`, `simulation.TestAbandonedDemotionKeepsLaterPinThatThirdCandidateLacks` and `simulation.TestDelayedReleaseKeepsLaterPin`.
