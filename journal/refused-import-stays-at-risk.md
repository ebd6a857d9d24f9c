# Open: a refused import can leave its video at risk

**Found by** an independent test of the operator's tools. An import filled the disks. Some videos that it reported as failed were listed, and kept the status at `AT RISK`.
It repeated with 64 concurrent imports (4 of 300 videos). With more space, repair completed them, and the same command imported the rest.

**Cause.** Some holders store their replica, and the others are full. A failed upload is erased by a tombstone, which would delete an imported ID permanently.

**Why it is open.** Dropping the replicas without a tombstone is unsafe: they may be the remainder of an acknowledged video, or a concurrent import may have counted them.
Reserving space first needs a new step in the protocol. Neither was built. No acknowledged video is harmed, and the status is true.

**Test.** `TestRefusedImportLeavesNoVideoAtRisk` is the expected failure. It also checks that repair completes the video.
