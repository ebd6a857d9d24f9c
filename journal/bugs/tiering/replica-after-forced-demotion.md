# A replica followed a forced demotion

**Found by** the test of a read's cost, which had been changed to demote a second time.

**Cause.** A sixth target or a surplus replacement of an upload could finish after the demotion had found the video cold.

**Fix.** A commit marker ends the video's upload on its holder, as a tombstone does, and a restore checks for the marker after each range. The test of a read's cost demotes once again.
Refusing the replica under the store's lock would also cover an fsync that outlasts the demotion's last three round trips. That was not built; the policy releases such a replica.

**Cost.** One index lookup per restored range.

**Test.** `TestNoReplicaArrivesAfterForcedDemotion`.
