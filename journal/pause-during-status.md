# A node that pauses during a status delays it by more than 3 s

**Found by** a review of the status, which paused a holder 50 to 200 ms into a collection under uploads. The status took up to 6.9 s. This is open.

**Cause.** The comparison of records fails once the holder is declared down, after 3 s. The second attempt starts again from the summaries, and repeats
the 2.3 s of inspections that tell an upload in progress from damage. The simulation shows delays of 6 to 9 s, with right counts.

**Not fixed.** Without the second attempt, the group would be unassessed. To continue the first one without the holder, every estimate and subtraction
that relied on its records would have to be revised. That was not built for a few seconds of delay.

**Test.** `TestPauseDuringStatusDelaysItByDownTimeout` is the expected failure.
