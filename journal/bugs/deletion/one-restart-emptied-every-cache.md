# One restart emptied every cache

**Found by** an independent review of the [pulled deletions](pulled-deletions.md), before their release.

**Symptom.** With a region down, one node restarted during a short cut between the other two. All 19 other nodes then emptied their caches.

**Cause.** No source could confirm, because all were behind, and a single short log then counted as a gap. Each gap shortened one more log.

**Tried, and undone.** A gap took three short logs, or half of those that answered within 2 s. That kept the caches, but the next review paused two senders with the gateway:
they outvoted the one short log, and deleted videos were served. The reports from the other regions look the same in both cases.

**Fix.** The cases differ inside the regions. A durable tombstone outlasts the loss of a region plus two machines, so any two regions have it, unless three of their logs are missing.
A node that is behind pulls from all its senders each second. It now tells its receivers how far back it has the log of each sender in its own region.
A source that is behind confirms if at most two such logs are silent or too short, in its region and the receiver's together.
Connections return at different times, so for 1.5 s after a cut a gap waits for such a source.

**Cost.** One appended field of up to eight integers. A cache that must be emptied after a cut may be so up to 2.5 s later.
A peer of 0.3.0 or earlier sends no such field, which counts as too many missing logs.

**Tests.** `simulation.TestCacheSurvivesOneRestartWhileAllRegionsAreApart`. `TestPausedSenderConfirmsNothing` and `TestSourceWithRestartedRegionConfirmsNothing` check that the rule confirms no more than that.
