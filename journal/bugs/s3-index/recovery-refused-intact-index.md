# `rebuild` and `replace-markers` refused an index that was intact

**Found by** the index's simulation, in 4 of 450 seeds, and by an independent test of recovery.

**Cause.** A deleted next marker means a lost segment, unless a takeover has followed. `rebuild` recognized a takeover by tiebreakers with a later epoch. But a contender can have been elected earlier, and its videos can be deleted.
`replace-markers` needed every journal video to be readable, although a loss that takes a marker usually takes segments too.

**Fix.** A deleted owner marker shows the takeover. `replace-markers` disregards a lost video that its database names, which cannot be a batch that it lacks.

**Tests.** `TestRebuildFollowsATakeoverWhoseMarkersAreGone` and `TestMarkersAreReplacedDespiteALostSegment`.
