# One restart emptied every cache: not fixed

**Found by** an independent review of the [pulled deletions](pulled-deletions.md), before their release.

**Symptom.** With a region down, one node restarted during a short cut between the other two. All 19 other nodes then emptied their caches.

**Cause.** No source could confirm, because all were behind, and a single short log then counted as a gap. Each gap shortened one more log.

**What was tried.** A gap took three short logs, or half of those that answered within 2 s. That kept the caches, but the next review paused two senders with the gateway:
they outvoted the one short log, and deleted videos were served. A cold cache is the lesser harm, so the change was undone.

**Test.** The expected failure `simulation.TestCacheSurvivesOneRestartWhileAllRegionsAreApart`.
