# Open: during an upgrade, an acknowledged `promote` can lose a pinned replica beside a full machine

**Found by** an independent test of a mixed cluster. 26 of 60 videos kept one replica in that region. Their stripes were intact.

**Cause.** The fallback to the third candidate is new, and a third candidate of release 0.5.0 releases such a replica within a minute.

**Fix.** None has been tried. Using that fallback only from format version 3 would make such a `promote` fail instead, as in release 0.5.0.

**Tests.** `TestPromotionCountsNoThirdCandidateDuringAnUpgrade` is the expected failure.
