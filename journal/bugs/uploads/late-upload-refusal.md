# An upload's refusal took minutes

**Found by** an independent check, which saw a `503` after 6.1 s with one region's disks stalled and two more disks failed. If the upload was the first write to meet the stall,
a small one took 21.4 s, and a streamed one outlasted the client's 120 s.

**Cause.** A store refused new writes once its disk had been stalled for 3 s, but those in progress stayed blocked. A replacement had a timeout of 20 or 60 s, and three attempts.

**Fix.** A holder answers a blocked write once its disk is stalled. After 4 s, an upload that only one region has acknowledged starts no further attempt, and a slot gets two attempts.
The second of waiting for a dead machine no longer begins only after the last live holder has failed.
A deadline of 5 s at the gateway was rejected: it cannot tell a stalled disk from a full link, which must only slow an upload.

**Cost.** A goroutine per step. An upload that first waits for a full link is refused later by that wait.

**Test.** `TestUploadThatNeedsStalledDiskIsRefusedInTime`.
