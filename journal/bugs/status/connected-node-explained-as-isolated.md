# `explain` called a connected node isolated

**Found by** an independent test of the dashboard. With a video's holders in two regions dead, `explain` said that other regions may be serving it. No node could.

**Cause.** Isolation was derived from the answers of that video's holders alone.

**Fix.** If no holder of another region answers, the node pings up to three other machines of each. It is isolated only if none answers.

**Cost.** Up to six pings for such a video.

**Test.** `TestPlacementIsIsolatedOnlyIfNoOtherRegionAnswers`.
