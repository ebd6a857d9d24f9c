# Open: two copies of an index of release 0.5.0 can both win their first takeover

**Found by** an independent test of the index's fixes. It happened in 2 of 5 attempts, with both gateways started within a round trip.

**Cause.** The contenders must share videos that both know before either starts, and such an index has only three markers.

**Fix.** None yet. Random subsets of three markers collide in one case of three. Tiebreakers that a contender uploads are unknown to the other, and a gateway has no token with which to list the cluster. No other video that both know may be deleted.

**Cost.** The window ends with the first takeover. `fsck` and `rebuild` report the two branches.

**Tests.** `TestFirstTakeoversAfterTheUpgradeDoNotBothSucceed` is the expected failure.
