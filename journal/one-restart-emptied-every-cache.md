# One restart emptied every cache

**Found by** an independent review of the [pulled deletions](pulled-deletions.md), before their release.

**Symptom.** With a region down, one node restarted during a short cut between the other two. All 19 other nodes then emptied their caches.

**Cause.** No source could confirm, because all were behind, and a single short log then counted as a gap. Each gap shortened one more log.

**Fix.** A gap takes three short logs, or half of those that answer within 2 s of a reconnection.

**Cost.** A node with only one or two sources empties its cache 2 s later, which is within the 5 s of the promise.

**Test.** `simulation.TestCacheSurvivesOneRestartWhileAllRegionsAreApart`.
