# A refused or abandoned upload stayed published

**Found by** independent tests of histories and of clients. With a region's disks stalled and its links then cut, 18 to 20 of 51 uploads that got `503` were later listed and readable.
An upload whose proxy gave up on a full link was stored too.

**Cause.** The gateway sent each tombstone once, to holders that were stalled or unreachable for the same reason as the refusal. It never noticed a disconnect after the body.

**Fix.** A refusal waits 250 ms for a durable tombstone. Otherwise the gateway stores the ID and retries each second, also after a restart.
A waiting upload whose client [has closed](../http/half-close-refuses-waiting-upload.md) is aborted in the same way.

**Cost.** A refusal takes up to 250 ms longer.

**Tests.** `TestRefusedUploadIsDeletedOnceHoldersAnswer`, `TestAbandonedUploadOnFullLinkIsNotPublished` and `TestRequestWithBodyEndsAfterDisconnect`.

## The gateway cannot reach the replicas

Regions that were cut off from the gateway listed a video that had got `503`, and for good if the gateway's disks were then lost.

**Cause.** The gateway claimed an outcome that it could not know. Take two runs in which the last message that makes a video readable has reached the other regions, and the gateway's region is then cut off and lost.
In one the answers crossed before the cut, and the client got `201`. In the other they did not. The survivors have the same state in both, and must keep the video in the first.
So they keep it in the second, and a further phase only moves that last message.

**Fix.** Once it has sent the ID, a gateway refuses only if the candidates that store the tombstone are durable. Otherwise the gateway [answers `504`](../http/closed-upload-was-resent.md), within the same 5 s, and goes on deleting the video.
A stalled or failed disk [does not count](refusal-without-tombstone.md).

That alone would leave every upload of the first seconds after a cut with an unknown outcome. So the ID is issued only after enough candidates have just answered:
by staging the chunks, or else a ping. Only a fault in an upload's last round trip now leaves its outcome unknown.

**Cost.** A video under 256 KiB takes two round trips between regions instead of one, like every larger one, and nine pings.
`TestUploadDoesNotWaitForStalledDisk` assumed one round trip for it, which by the argument above allows no true refusal after a cut. It now measures a control upload without the stall, and gives the stalled disk the former margin of 60 ms over that upload's round trips.
A forwarder that waits 70 ms instead of 20 ms fails the same two cases of the original test and of this one.

**Tests.** `simulation.TestUploadThatIsRefusedInCutIsNotListed`, `TestRefusedUploadIsDeletedAfterLossOfGateway` and `gateway.TestUploadWithUnknownOutcomeGetsGatewayTimeout`.

## Open: the tombstone counts as a deleted video

Dropping the replicas without a tombstone races with repair and with late writes, which bring them back. A second kind of tombstone changes the record format and the inventory digests,
which a release of a rollback cannot read. Neither was built.
Subtracting a count of refusals that each gateway keeps would be wrong after a crash or a lost disk, and too low while a tombstone is pending. `TestRefusedUploadIsNoDeletedVideo` is the expected failure.
