# During an upgrade, an acknowledged `promote` lost a pinned replica beside a full machine

**Found by** an independent test of a mixed cluster. 26 of 60 videos kept one replica in that region. Their stripes were intact.

**Cause.** The fallback to the third candidate is new, and a third candidate of release 0.5.0 releases such a replica within a minute. The handoff of a moving slot had the same fallback.

**Fix.** Before format version 3, both give a pinned replica only to the acting primaries. The third candidate is one of those while a primary is down.

**Cost.** Until the upgrade is finalized, `promote` fails beside a running primary that cannot store the replica, as in release 0.5.0, and a move to such a node waits.

**Tests.** `TestPromotionCountsNoThirdCandidateDuringAnUpgrade`, `TestHandoffCountsNoThirdCandidateDuringAnUpgrade`, `TestPromotionReplacesStoppedPrimaryDuringAnUpgrade`.
