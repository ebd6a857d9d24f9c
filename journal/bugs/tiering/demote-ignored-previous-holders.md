# `demote` ignored the previous holder of a moving slot

**Found by** an independent test of random histories, and reproduced on 15 nodes with three drains under promotions and demotions.

**Symptom.** After an acknowledged `demote`, the drained node kept its replica for 12 to 40 s (19 of 647 demotions).
With one machine of another region down, 14 of 696 demotions failed with "too few fragments are stored and verified".

**Cause.** Every step called only the current holders. The previous holder released its replica in its own next periodic batch.
Its fragment did not count either, so a committed stripe seemed to lack two fragments until the handoff.

**Fix.** A forced demotion also commits and releases on each previous holder that has a replica, under the usual guards and lease.
A stripe that is not durable on its current holders is completed with the fragments that previous holders read back.
That is sound because the two holders of a slot are in one region and on machines of their own, and the previous one drops a fragment only once the new one has fsynced it.
The same runs then had no failure and no remaining replica in 2,405 demotions.

**Cost.** Up to four more round trips while a slot of the group moves. A previous holder that takes over 2 s for a step still releases its replica later.

**Tests.** `TestDemotionReleasesReplicaOfPreviousHolder`, `TestDemotionCountsFragmentOfPreviousHolder`, `TestDemotionCountsNoFragmentThatPreviousHolderLacks`.
