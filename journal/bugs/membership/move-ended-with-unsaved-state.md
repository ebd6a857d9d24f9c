# A move ended before its new holder had saved its state

**Found by** an independent review of [following the map on full disks](map-on-full-disks.md), before its release.

**Symptom.** After a drain on full disks, with a region plus two machines down, a restart made 4 to 10 of 120 videos unreadable.

**Cause.** The new holder was synced only in memory, and the move ended. After the restart it was unsynced, and the slot had no previous holder to count in its stead.

**Fix.** Neither holder ends a move while the new one's state is unsaved. The new holder tells the previous one in a field appended to its summaries.

**Cost.** A move to a node whose disks are all full waits for space, even if the slot has no records. A previous holder of an earlier release ignores the field.

**Test.** `TestMoveEndsOnlyOnceNewHolderHasSavedItsState`.
