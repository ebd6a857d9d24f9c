# Caches kept a video whose holders died right after its delete

**Found by** the developers, and reproduced by an independent test of client histories.

**Symptom.** The gateway and all nine holders were killed at the `204`. Up to four other nodes served the video from their caches after the cluster had recovered.

**Cause.** The announcement left 20 ms after the tombstone was stored, and the log is in memory.

**Fix.** When the first holder has stored the tombstone, the gateway sends the deletion to all its neighbors, and waits up to 250 ms for them before it answers.

**Cost.** Up to 14 more small calls per delete. They overlap the remote tombstone writes.

**Still open.** If the neighbors also crash before they forward it, no running node knows of the deletion, and other caches keep the video for up to an hour.
While those nodes stay down there is no fix: the others cannot tell this from an outage without a delete. After they return, a holder could announce its recent tombstones
again, but the store does not keep the order of tombstones, and that format change was not made. Emptying every cache when a group's candidates restart together
would also follow each restart in an isolated region. The loss exceeds the fault budget.

**Tests.** `simulation.TestDeletionOutlivesItsGatewayAndEveryHolder`, and the expected failure `TestKnownBugDeletionIsLostWithEveryNodeThatLoggedIt`.
