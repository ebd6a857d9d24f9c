# `demote` answered `200` while a holder with a newer map kept its replica

**Found by** an independent test of random histories: 4 of 20,561 checks. While weights changed, replicas stayed for 11 to 32 s after a `200`, without any fault.

**Cause.** A holder with a newer slot list refuses both the release and the final inspection, and a missing answer counted as no replica.
A holder whose own slot had just moved was not inspected at all.

**Fix.** The inspection proves a video cold only if all of these hold:

- No node that answered has a newer slot list. Otherwise the coordinator fetches that map, and repeats the steps, up to six times instead of three.
- Each candidate that refused it as not ready, overloaded or out of resources has acknowledged the release.
- No previous holder has a replica, except one that timed out or has a stalled or full disk.

**Cost.** One more round trip while a candidate's slot moves. A holder that keeps refusing now makes `demote` fail with `503`.

**Tests.** `TestDemotionReleasesReplicaOfHolderWithNewerMap`, `TestDemotionFailsWhileAHolderRefusesReleaseAndInspection`.
