# A fetch that outlasted the deletion log served and cached a deleted video

**Found by** a code review. The simulation confirmed it; it has not been shown on real processes.

**Symptom.** A gateway received a video's deletion and 65,536 later ones during one fetch of that video. A read that began afterwards got the bytes, and the cache kept them.
A response whose client stalled after that many deletions cached its current range too.

**Cause.** A purge removed only the resolver's flights. A gateway relied on the log of deletions, which it read after each fetch, and which keeps 65,536 entries.

**Fix.** A purge removes the gateway's flights as well, and a flight that has left its table caches nothing. A stream caches its range only if no purge has changed its video's counter since the fetch.

**Cost.** The videos share 1,024 counters, so a purge makes about one in 1,024 of the streams that stall meanwhile fetch its range again.

**Tests.** `simulation.TestFetchThatOutlastsTheDeletionLogIsNeitherJoinedNorCached` and `TestStreamThatOutlastsTheDeletionLogCachesNothing`.
