# A holder released a pinned replica after a failed handoff

**Found by** an independent test of large clusters.

**Symptom.** Two added nodes had full disks. 75 s later, 73 of 100 pinned videos had one replica in their region.

**Cause.** A handoff that had failed for 30 s released the replica so that the move could end, whether or not it was pinned.

**Fix.** A pinned replica is released only once the slot's new holder, or two candidates of the region, have one. After the 30 s the third candidate is asked too.

**Cost.** If neither can store the replica, the move waits for space or for the end of the pin.

**Test.** `TestPinnedReplicaOutlastsFailedHandoff`.
