# A gateway waited for a silent parent in a fan-out tree

**Found by** a code review. It was reproduced in the simulation only.

**Symptom.** With its parent paused, a hot read took 347 ms. A parent that only answered pings cost 2 s, and one on a slow link any time.

**Cause.** The call to the parent had one source, and ended only once that was unresponsive. Its timeout excluded the transfer.

**Fix.** The child returns to the source as soon as the parent is suspect, or 500 ms after the latency limit.

**Cost.** A parent that is wrongly suspect sends its three children to the source. A child still waits about 45 ms, once per failure.

**Test.** `simulation.TestChildDoesNotWaitForASilentOrSlowParent`.
