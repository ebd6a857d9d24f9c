# A changed move made healthy holders withhold their fragments

**Found by** an independent test of membership.

**Symptom.** With the budget spent, a reversed move made 8 to 11 of 200 videos unreadable for as long as the outage lasted. Any new version of a group failed a few reads for seconds.

**Cause.** The holder of a moving slot must pull tombstones again after each new version, because another node may have acknowledged some for that slot. It also stopped serving until then, although it had followed every deletion of its own records.

**Fix.** A running node that stays a current or previous holder keeps serving the records that it has. Until its next quorum it counts for no other node, and does not vouch for videos of which it has no record.

**Cost.** None. A node that restarts in that state still needs a quorum, in which the silent other holder of the slot counts as a lost machine.

**Test.** `TestHolderKeepsServingWhenItsSlotMovesBack`.
