# An upload was refused although no node had its tombstone

**Found by** an independent review of [the fix of published refusals](refused-upload-stayed-published.md), before its release.

**Symptom.** Every disk stalled, 24 uploads got `503`, and the gateway crashed. After the stall, up to 9 were listed and readable.

**Cause.** Any number of faulty disks counted as holders of the tombstone, even all nine. Their blocked replica writes completed later.

**A first fix** counted them once three nodes had stored the tombstone. Those can be one region, so a refused video still stayed after the loss of that region and the gateway.

**Fix.** A stalled or failed disk never counts. A refusal after the ID was sent needs a tombstone that is as durable as a delete's, and otherwise the upload gets `504`.
Only a disk that is too full for the tombstone counts without it, because it had no space for the video.
Counting faulty disks up to the fault budget would keep more refusals, but on as few as four tombstones, which a region plus one machine can have.

**Cost.** An upload that fails at its seal because of stalled or failed disks gets `504` instead of `503`, unless the other candidates are durable. One disk that stalls while a region is down is such a case, until [its node has detected that](failed-disk-gave-unknown-outcome.md). The gateway still deletes the video.

**Tests.** `simulation.TestRefusedUploadIsDeletedAfterLossOfEveryTombstone`, `TestRefusalNeedsStoredTombstones`, `TestUploadWithoutTombstonesHasUnknownOutcome`,
`TestRefusedUploadIsDeletedAfterLossOfGateway` and `TestFailedUploadIsDeletedFromOneRegionsTombstones`.
