# Open: a `promote` whose write meets a newly stalled disk takes a minute

**Found by** an independent test of tiering. It then succeeds, where release 0.5.0 failed.

**Cause.** The write of a replica does not end when the stall is detected, and each round waits for all its answers.

**Fix.** None has been tried. A stall that is 15 s old costs 0.1 s.

**Tests.** `TestPromotionDoesNotWaitForAStalledWrite` is the expected failure.
