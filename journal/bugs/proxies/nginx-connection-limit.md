# nginx failed beyond 128 viewers per worker

**Found by** an independent test that installed nginx as the manual says.

**Symptom.** The 129th open range of an uncached video got `500` or `502`. The file of 0.3.0 served 260.

**Cause.** Without the `slice` directive a range passes three servers, which takes six of Debian's 768 connections per worker.

**Fix.** A file in `conf.d` cannot set that limit, so the installation and the upgrade steps do. The cost is that step.

**Test.** `TestNginxServesManyPausedRangesWithTheDocumentedLimits`, which reads the limits from the manual.
