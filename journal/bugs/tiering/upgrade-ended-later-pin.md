# An upgrade let an earlier `demote` end a pin

**Found by** an independent review of tiering. After `demote` and then `promote` in a partly upgraded cluster, the rest of the upgrade ended a region's pin for 6 of 24 videos, and for 11 of 24 after a rollback.

**Cause.** The pin reached only two nodes of 0.3.0, which keep no version. It got version 0 at their upgrade, and lost against the third candidate's record of the demotion.

**Fix.** A candidate whose two peers run an older release asks both about each demotion that it has recorded. It keeps the record only while exactly one has a pin,
because that one has missed the demotion. A demotion without a record ends no pin of version 0.

**Rejected.** A high version for restored pins would revive the pin of a node that missed a `demote`. Sending pins to the third candidate does not help if the coordinator is old too.

**Cost.** Two calls within the region per record during an upgrade, repeated every 5 s for a record that stays.

**Open.** The pin is still lost if the third candidate does not reach both old nodes before one is upgraded, as when it is down. Nothing that they store orders the two requests.

**Tests.** In `simulation`: `TestUpgradeKeepsPinThatFollowsDemotion` and `TestUpgradeEndsPinOfNodeThatMissedDemotion`. `TestUpgradeKeepsPinWhileThirdCandidateIsDown` is the expected failure.
