# HAProxy repeated slow reads in a distant region

**Found by** a review of [the rule for slow reads](haproxy-repeated-slow-reads.md).

**Symptom.** With HAProxy's own region down and checks of 300 ms to the other, 50 slow reads reached the nodes 63 times. It needs a round trip of over 150 ms.

**Cause.** A health check counted as late after 50 ms, whatever the distance.

**Fix.** A check is late once it has taken 50 ms longer than its node's previous one. The other regions' nodes are checked every 100 ms, so that a hang still shows within a read's 500 ms.

**Cost.** About 180 instead of 85 checks a second go to the 32 nodes of other regions, at a round trip of 80 ms.

**Test.** `TestHAProxyRepeatsNoSlowReadInADistantRegion`.
