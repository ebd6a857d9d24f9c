# Verification by one holder, on the device

**Problem.** `/verification`, and with it `import`, `export` and `upload --resume`, confirmed videos that were then unreadable.
With one corrupt block at a random offset in each replica of 24 videos, `import` exited with 0 and 12 were lost.
The verification read the video range by range, from any holder and from the page cache. A holder discards its whole replica for one corrupt range,
so the verification itself destroyed the only intact copy of an earlier range.

| Option | Outcome |
| --- | --- |
| Restart the read after each change of holder | It still trusts the page cache, and transfers the video |
| All six holders verify | It would prove durability too, at six times the disk reads. That is the scrubber's job |
| One holder verifies its whole record, or as many fragment holders as a rebuild needs | Chosen. One disk reads a hot video, and no chunk is transferred |

**Old holders.** Release 0.4.0 lacks the call. Counting such a holder as failed would fail nearly every hot video early in an upgrade.
Its `Restore` already reads an existing replica back from the device before it acknowledges, so it stands in. An inspection precedes it, because it would otherwise create a surplus replica.

**Old gateways.** The first plan covered only the holders. But a client picks any node, and an old one runs the old check.
A confirmation therefore has a header field, and the clients try another node without it.

**Intact stripes.** Without the read as a fallback, the inspection at first failed two kinds of intact video within the fault budget, in the simulation.
It did not ask the previous holders of moving slots, so a drain while a region was down left too few fragments.
It also counted the quick answers of empty holders as sufficient, and stopped waiting for those that were still reading.
It now counts fragments. If the current holders have too few, it asks the previous ones, and then the current ones again, because a handoff may have ended in between.

**Cost.** A video that is readable only by combining damaged records now fails its verification.
The old test that expected a success while every inspection failed relied on that combining read, and now expects a failure.

**Tests.** `TestVerificationConfirmsOnlyReadableVideo`, `TestImportStoresVideoWithoutIntactReplica`, `TestVerifyVideoAcceptsOnlyDeviceVerification`,
`TestVerificationCountsFragmentsOfMovingSlots`, `TestVerificationWaitsForSlowHoldersBesideEmptyOnes`.
