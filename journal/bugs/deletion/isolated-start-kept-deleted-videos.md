# A node that started in an isolated region kept deleted videos

**Found by** an independent test of client histories.

**Symptom.** A region was cut off during 120 deletes, which then left every log. One of its nodes restarted, and cached the videos from two holders that were lost before the cut healed. It then served over 30 of them.

**Cause.** A new process counted as confirmed at its start, although it fills its cache from nodes whose last confirmation is older.

**Fix.** Until another region answers it, a node takes over the oldest confirmation of its region's senders that are behind. It later pulls the deletions from then on, or empties its cache.

**Cost.** One appended field.

**Test.** `simulation.TestNodeThatStartsInIsolationInheritsGapOfItsRegion`.
