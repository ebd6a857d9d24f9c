# Gateways never left a former primary whose commits hung

**Found by** an independent test of the documented failover. For 75 s no write succeeded, and `/_health` answered `200`.

**Cause.** A gateway left a host that answers only for a deleted marker. Only a gateway on the new primary would have deleted one.

**Fix.** If a claim or a renewal of the lease takes 4 s, the gateway looks for another host that accepts writes, and switches only if it finds one. `/_health` answers `503` meanwhile.
Dropping the connections at once would have been shorter. But while a primary merely lacks its standbys, each silent host would then delay reads by 2 s, again and again.

**Result.** The first writes of two gateways succeeded after 8.3 and 12.3 s.

**Test.** `TestGatewayLeavesAPrimaryWhoseCommitsHang`.
