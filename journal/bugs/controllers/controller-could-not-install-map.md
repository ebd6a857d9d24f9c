# One controller's full or stalled disk blocked membership changes

An independent test of the operator's tools found two cases, both with a `HEALTHY` status. With the leader's disk full, every change failed, and no dead node was marked down.
With a follower's disk stalled, drains in its region never ended, and a running new node was marked down.

**Cause.** A controller installed a map only after it had written its own copy. The leader therefore never reached etcd's newest map, and the follower discarded heartbeats that did not fit its old one.

**Fix.** etcd has already made each map durable, so a controller installs it even if its copy fails. A map of a new generation must still be written first, because it selects the etcd cluster at a restart.
Making such a controller step aside was rejected: it needs a disk probe, and a slow disk would then cost a voter.

**Cost.** A stalled disk adds 250 ms to each map on that controller. After a restart, a controller may publish an older map until etcd or a peer supplies the newest. A full disk shows only in its log.

**Test.** "unwritable map blocks no change" in `TestDamageScenarios`.
