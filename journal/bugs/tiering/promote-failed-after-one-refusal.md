# `promote` failed with one faulty disk, or when a slot moved

**Found by** independent tests of random histories and of the status.

**Symptom.** With the disks of one machine stalled, dead or full, `promote` failed for every video of which it was a primary. During a drain without any fault, 3% of the promotions failed with "the slot list has changed".

**Cause.** The coordinator called the two primaries once, under one map.

**Fix.** It works in rounds, each under the current map. It repeats a call that met a newer map, and replaces any other failed primary with the third candidate, which hands the replica off once the primary can store it.

**Cost.** A promotion that fails for another reason takes one more round.

**Test.** `TestPinReplacesPrimaryWithFaultyDisk`, `TestPinFollowsSlotMove`.
