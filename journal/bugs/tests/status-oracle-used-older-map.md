# The simulation judged a status by an older map

**Found by** CI: `TestStatusSeeds/15` failed in 52 of 500 runs.

**Cause.** The test was wrong. A status follows the newest map that its reports reveal, but the oracle took the slots from the asked node's map before the call.
A slot had meanwhile [returned to its draining holder](../status/move-forgot-stopped-receiver.md), which had the replica, and the oracle required it on the former receiver.

**Fix.** The oracle applies the same checks to the map whose epoch the status names. The product is unchanged.
