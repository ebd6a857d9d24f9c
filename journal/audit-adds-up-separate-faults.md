# Open: separate faults empty every cache

**Found by** an independent review of the [purge after a loss beyond the budget](power-loss-after-delete.md), which causes it.

**Symptom.** A node pauses as a region restarts, and resumes during another region's outage. Every cache is emptied, in 4 of 4 runs. So it is by restarts without an interval while a region and a machine are down.

**Cause.** A late audit adds the candidates that are silent now to those that restarted within 5 s of the loss that it examines.

**Tried.** Nothing. The purge stays, because without it caches served a deleted video for an hour. Counting the two sets separately may fix the first case.

**Test.** `TestAuditKeepsCachesAfterSeparateFaults` is the expected failure.
