# An upload was refused although no node had its tombstone

**Found by** an independent review of [the fix of published refusals](refused-upload-stayed-published.md), before its release.

**Symptom.** Every disk stalled, 24 uploads got `503`, and the gateway crashed. After the stall, up to 9 were listed and readable.

**Cause.** Any number of faulty disks counted as holders of the tombstone, even all nine. Their blocked replica writes completed later.

**Fix.** They count only once three nodes have stored the tombstone, or if they are full. Otherwise the upload gets `504`.
Requiring the faults to be within the budget would also have ended the refusals while the disks of two regions stall, although the third has the tombstone.

**Cost.** With more than six faulty disks in its group, an upload can get `504` instead of `503`.

**Limit.** A refused video still stays if all nodes that stored its tombstone, and the gateway, are lost before any faulty disk recovers,
and the other nodes crash, which discards the deletion from their memory. That is beyond the fault budget. The only known fix is the `504` during a stall of two regions that is rejected above.
The expected failure is `simulation.TestRefusedUploadIsDeletedAfterLossOfEveryTombstone`.

**Tests.** `simulation.TestRefusalNeedsStoredTombstones`, `TestUploadWithoutTombstonesHasUnknownOutcome` and `TestRefusedUploadIsDeletedAfterLossOfGateway`.
