# A slot move or a running promotion undid an acknowledged `demote`

**Found by** an independent test of random histories, and an independent test of the storage.

**Symptom.** After `demote` during a drain, 24 of 60 unread videos had two replicas again, for two half-lives. A promotion that earlier views had started did the same for 5 of 6 videos.

**Cause.** A slot's previous holder is no candidate, so it never learns of a demotion, and handed off its replica with the outdated pin and heat. A promotion by heat did not check for a demotion at all. Either copy was newer than the reset of the heat, so the policy kept it.

**Fix.** Every promotion and every transfer of heat carries the version of the latest demotion that its sender knew when it decided. The receiver compares it before each fetch, and before and after the write. A previous holder that is refused releases its replica. This covers the handoff during paused demotion too.

**Rejected.** Sending pin records to previous holders leaves the interval between the decision and the copy, and a holder that is absent.

**Cost.** Eight bytes per promoted video, and its ID in a handoff. Release 0.5.0 sends no version, so its promotions are not checked.

**Test.** `TestSlotMoveDoesNotUndoDemotion`, `TestPromotionByHeatDoesNotOutlastDemotion`.
