# `demote --keep-pins` reported a pin that had ended

**Found by** an independent test of random histories.

**Symptom.** While a candidate restarted, up to 15 of 16 demoted videos were reported as promoted, and kept any replicas.

**Cause.** One vote for a pin decided, even that of a candidate that had missed the demotion.

**Fix.** Such a vote now causes a read of the pin records from a quorum. If the pin has ended, its record is written back to the candidates, so that the outdated one releases its replica.

**Cost.** One more round trip for a batch with a pinned video.

**Test.** `TestReleaseIgnoresEndedPin`.
