# Open: `status` has no finding for a controller that stalls in an election

**Found by** an independent review of the controllers: a follower's file system was frozen, and the leader restarted. The follower's row said "no quorum", but `status` had no finding. The others kept their quorum.

**Cause.** A controller counts as stalled only if it names a leader, and this one blocked while it had none.

**Not fixed, and no fix was tried.** A finding for every controller without a quorum would bring back the [false alarm after a cut](false-controller-stall-after-cut.md).

**Test.** `TestStatusNamesControllerThatStallsInAnElection`.
