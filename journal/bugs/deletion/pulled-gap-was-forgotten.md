# A pull forgot the gap that it had skipped

**Found by** an independent review of the [pulled deletions](pulled-deletions.md), before their release.

**Symptom.** A node that nobody calls missed 33,500 deletes, and served half of 60 deleted videos after it had reconnected.

**Cause.** The first pull reported the gap and moved the cursor past it. The node then asked all senders, and the same source, now without a gap, confirmed it.
The first test missed this, because the copy of the history removed its one video from the cache.

**Fix.** A cursor remembers when it skipped deletions, and its source counts as complete only from then on. **Cost.** None.

**Test.** `simulation.TestCacheIsPurgedAfterMoreDeletionsThanLogsKeep`.
