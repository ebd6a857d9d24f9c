# Handoffs on stale evidence

The journal and a review of the code named three cases. The simulation reproduced each.

| Case | Effect | Fix | Test |
| --- | --- | --- | --- |
| The new holder is replaced during a round, and loses the slot in a map that neither node gets | The previous holder dropped its fragments for copies on a node that no map lists | Before each drop, the new holder must be synced, which needs a quorum that knows no newer slot list. It costs one call per batch | `TestReplacedNodeOnOldMapJustifiesNoDrop` |
| A round sees a new map before the group table has followed it | The former slot's "clean" ended the move with nothing handed off | The flag counts only for the slot that the round has | `TestHandoffIgnoresCleanStateOfFormerSlot` |
| A machine or disk freezes between the check of the lease and the drop | The status counted records whose drop was decided | The status counts nothing of that holder in the group until the drop returns | `TestStatusCountsNoRecordOfOverdueDrop` |

A new holder that was synced before any candidate had the newer map still acknowledges, whether it was replaced or not. The slot was taken from it because it is down, so its records
count as those of a lost machine, and it hands them back when it returns.

No lease can stop the late drop itself, because a process can freeze after any check. It is harmless if the record counts as dropped from the check on, when the evidence was fresh.
Other nodes' drops never rely on it: a misplaced record justifies none, and the fence covers a newer slot list. Only the status did.

The review also noted that partial sums are not checked against the ID. That led to no bug: every source passes its checksum, and a second combination detects any one wrong source or sum
(`TestPartialSumsRebuildFragmentsOrDetectAnyWrongByte`).
