# Open: a refused import can leave its video at risk

**Found by** an independent test of the operator's tools. An import filled the disks. Some videos that it reported as failed were listed, and kept the status at `AT RISK`.
It repeated with 64 concurrent imports (4 of 300 videos). With more space, repair completed them, and the same command imported the rest.

**Cause.** Some holders store their replica, and the others are full. A failed upload is erased by a tombstone, which would delete an imported ID permanently.

**Why it is open.** Dropping the replicas without a tombstone is unsafe: they may be the remainder of an acknowledged video, or a concurrent import may have counted them.
Reserving space first needs a new step in the protocol. Neither was built. No acknowledged video is harmed, and the status is true.

**Test.** `TestRefusedImportLeavesNoVideoAtRisk` is the expected failure. It also checks that repair completes the video.

## Staging every import

A video of a chunk or more is staged before it is sealed, which reserves nearly all of its space. The first guess was that such a video still needed a check of the staged holders before its seal.
Its test passed without that check, because a transfer already restarts once full disks leave too few targets.

A smaller video travelled with its ID, so every holder with space stored it. An import now stages it too, at the cost of one round trip.
Importing 1,004 videos, mostly of 8 KB, into 9 nodes on tmpfs took 17.1, 17.4 and 18.3 s, against 16.9, 16.9 and 16.8 s (alternating runs on 4 shared cores).
`TestImportSealsOnlyIfEnoughHoldersHaveSpace` covers it. A failure during the seal itself remains, as a stated limit: any protocol has such a last step.
