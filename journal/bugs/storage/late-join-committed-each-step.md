# A disk that had hung at a start took one fsync per 512 videos to return

**Found** while measuring the fix of [a slow start after a crash](late-join-reads-library.md).

**Symptom.** A disk of 8 ms per operation hung at its node's start, and repair copied its 800,000 commit markers to the fast disk. It returned to service 44 to 58 s after it answered again.

**Cause.** The join logged a drop for each duplicate, in one commit per step. A step cannot grow, because it holds the locks of its videos against the serving store.

**Fix.** The scan removes the duplicates only from the joining volume's index, and one checkpoint makes that durable before the volume serves. A crash before that repeats the join.
A volume without the space for that checkpoint logs its drops as before. So do the mutations that run beside the scan.

**Result.** The same disk returned after 19 s, against 44 s without the fix.

**Cost.** A later rebuild of that index finds the duplicates that compaction has not removed yet, and its reconciliation drops them again. The join writes a further checkpoint per 131,072 drops, which bounds its memory.
It still compares the whole indexes, so its processor time and its sequential reads grow with the library.

**Test.** `TestSyncsOfLateJoinDoNotGrowWithLibrary`, which also crashes the store after the join.
