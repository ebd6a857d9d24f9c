# `status` had no finding for a controller that stalled in an election

**Found by** an independent review of the controllers: a follower's file system was frozen, and the leader restarted. The follower's row said "no quorum", but `status` had no finding. The others kept their quorum.

**Cause.** A controller counts as stalled only if it names a leader, and this one blocked while it had none.

**Fix.** A finding for every controller without a quorum would bring back the [false alarm after a cut](false-controller-stall-after-cut.md).
But the controllers' polls use neither the disk nor etcd. A controller now counts the consecutive polls in which a leader answered while it voted under none.
After 20, which take 10 s, it reports `is_excluded`, and `status` has the finding `excluded_controllers`. During a cut no leader answers, so nothing is counted.
This also covers a controller that cannot join or catch up.

**Test.** `TestOnlyRoundsWithReachableLeaderCountAsExclusion`, and the case "controller that stalls in an election" of the status's findings.
In one run with real processes, a follower's `fdatasync` was delayed while the leader restarted. Its row said "no quorum", `status` named it, and was `HEALTHY` again after the stall.
