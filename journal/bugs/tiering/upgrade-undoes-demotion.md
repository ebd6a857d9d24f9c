# An upgrade from 0.3.0 undid a `demote`

**Found by** an independent review of the order of `promote` and `demote`.

**Symptom.** 14 of 24 videos that were demoted while a node was stopped for its upgrade had two replicas in its region afterwards. With 0.3.0 and the same restarts they have one.

**Cause.** Older candidates record no demotion, so the returning node restores its pin and shares it.

**Tried.** Nothing. It costs only space, and the upgrade steps say to repeat the request.

**Test.** `TestUpgradeKeepsDemotionThatOnlyOlderCandidatesApplied` was the expected failure, until commit `3e06e3cb` removed it.

**Obsolete.** Nodes no longer run beside a release before 0.6.0, whose candidates record every `demote`.
