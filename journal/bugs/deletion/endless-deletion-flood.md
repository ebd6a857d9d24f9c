# A flood of deletions never ended

**Found by** an independent test of the core.

**Symptom.** A node returned after missing 140,000 deletes. From then on nine nodes kept three cores busy without any request, and hot reads took 0.3 s.

**Cause.** The log of 65,536 deletions was the flood's only duplicate filter. The node announced all that it had missed, so each ID was forgotten before it came back, and counted as new again.

**Fix.** Each announced deletion carries its hop count, and is not logged beyond 48. A neighbor gets a backlog of at most half the log, so its echo normally meets logs that still have it.
Keeping every entry for a minimum time would also end the loop, but with memory in proportion to the burst.

**Cost.** One byte per announced deletion. A node that misses over 32,768 deletions, instead of 65,536, empties its cache. A peer of 0.2.0 or 0.3.0 resets the count.

**Test.** `deletion.TestFloodBeyondLogCapacityEnds`.
