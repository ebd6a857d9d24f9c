# A refused or abandoned upload stayed published

**Found by** independent tests of histories and of clients. With a region's disks stalled and its links then cut, 18 to 20 of 51 uploads that got `503` were later listed and readable.
An upload whose proxy gave up on a full link was stored too.

**Cause.** The gateway sent each tombstone once, to holders that were stalled or unreachable for the same reason as the refusal. It never noticed a disconnect after the body.

**Fix.** A refusal waits 250 ms for a durable tombstone. Otherwise its detail says so, and the gateway stores the ID and retries each second, also after a restart.
A waiting upload whose client [has closed](half-close-refuses-waiting-upload.md) is aborted in the same way.

**Cost.** A refusal takes up to 250 ms longer.

**Tests.** `TestRefusedUploadIsDeletedOnceHoldersAnswer`, `TestAbandonedUploadOnFullLinkIsNotPublished` and `TestRequestWithBodyEndsAfterDisconnect`.

## Open: the gateway cannot reach the replicas

Regions that are cut off from the gateway list the video until the cut ends, and for good if the gateway's disks are lost first.
The same holds if the gateway crashes before it has stored the ID.

Take two runs in which the last message that makes a video readable has reached the other regions, and the gateway's region is then cut off and lost.
In one the answers crossed before the cut, and the client got `201`. In the other they did not, and it got `503` within 5 s. The survivors have the same
state in both, and must keep the video in the first. A further phase only moves that last message. The gateway could instead leave such a request without an answer until the cut ends,
which would break the promise of a prompt refusal. `TestRefusedUploadIsDeletedAfterLossOfGateway` is the expected failure.

## Open: the tombstone counts as a deleted video

Dropping the replicas without a tombstone races with repair and with late writes, which bring them back. A second kind of tombstone changes the record format and the inventory digests,
which a release of a rollback cannot read. Neither was built.
Subtracting a count of refusals that each gateway keeps would be wrong after a crash or a lost disk, and too low while a tombstone is pending. `TestRefusedUploadIsNoDeletedVideo` is the expected failure.
