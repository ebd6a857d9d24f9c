# A node that could not write a tombstone served the video again

**Found by** independent tests of storage and of membership.

**Symptom.** One node with full disks answered `410` for deleted videos, and `200` again after 65,536 further deletes. It never erased them.

**Cause.** The failed write was ignored and the records stayed. Only the bounded log of recent deletions hid them.

**Fix.** The node evicts the video's records from its index, which needs no space, and erasure then frees their bytes. If that fails too, as on a frozen disk, it hides the video in memory and tries again every second.
Beyond 262,144 hidden videos it stops serving the group. After a restart it does the same with the tombstones that it pulls, so a full node still becomes ready.
This applies only to tombstones that another node has stored: a delete that no node can write removes nothing.

**Rejected.** Withdrawing the group at the first failure. In a full cluster, one half-written delete would end the reads of a whole group.

**Cost.** One lookup in an empty set per read of a record.

**Tests.** `TestVideoWhoseTombstoneCannotBeWrittenIsNotServed`, `TestGroupIsWithdrawnOnceNoMoreVideosCanBeHidden`, `TestRefusedDeleteEvictsNothing`, `TestEvictionFreesSpaceWithoutAnyWrite`.
