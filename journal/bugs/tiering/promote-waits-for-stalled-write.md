# A `promote` whose write met a newly stalled disk took a minute

**Found by** an independent test of tiering. It then succeeded, where release 0.5.0 failed.

**Cause.** The handler of a pin kept waiting for its write after the node had detected the stall, and each round waits for all its answers.

**Fix.** It answers that its disk is stalled, as the handlers of restores and releases do. The next round asks the third candidate.

**Cost.** While any disk of a node is stalled, that node refuses a pin that takes it over 3 s.

**Test.** `TestPromotionDoesNotWaitForAStalledWrite`. As an expected failure, its disk never reported the stall. It now does so after 3 s, like a real one, and the test still fails without the fix.
