# A slot move waited for the leaving node's former coordinator rank

**Found by** a tester who checked request histories.

**Symptom.** A drain of 400 videos of 3 kB took 145 s, with idle gaps of up to 55 s.

**Cause.** The scheduler computed a due replica's start once, with up to 28.7 s per coordinator rank. The rank decreases at the commit, when the slot moves and when the owner fails, but the start stayed.
Only the leaving node can release its misplaced replica, so the move waited.

**Fix.** A decrease of the rank advances the start to the new rank's delay plus 2 s, in which a running demotion can finish. It never postpones the start. The same drain takes 27 s.

**Cost.** A second holder may coordinate a demotion whose release follows its commit by over 2 s. Every step is idempotent.

**Test.** `demotion.TestDecreasedRankAdvancesStart`.
