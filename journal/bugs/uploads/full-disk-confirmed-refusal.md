# A full disk confirmed a refusal although it held the replica

**Found by** a reading of the code by an independent tester. The simulation reproduced it.

**Symptom.** An upload got `503` while three nodes had its replica and no node had its tombstone. The loss of the gateway would have published the video.

**Cause.** A candidate that was too full for the tombstone counted as having stored it.

**Fix.** Without a durable tombstone, a refusal needs every node that was sent the ID to have the tombstone, or to confirm that it has no bytes of the video.

**Cost.** One more round trip, and `504` instead of `503` if disks are too full for tombstones and a receiver has the video or does not answer.

**Test.** `TestFullDiskWithReplicaConfirmsNoRefusal`.
