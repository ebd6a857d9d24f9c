# A stopped index used a whole core

**Found by** the fixer of storage, because each repetition of a crash test was slower than the one before: 0.9 s for the first, and 16 s for the seventh.

**Cause.** After a failed write or fsync of its `MANIFEST`, Pebble cannot be closed. If its collector of table statistics had not finished its first pass, every read of that failed on the closed volume,
and it repeated the pass at once until the process ended. That pass begins with the first checkpoint after a start, so the fault must fall into that checkpoint.

**Fix.** Each background error of a stopped index waits for a second. The repetitions now take 0.6 s each. Disabling the statistics was rejected, because Pebble's compactions use them.

**Cost.** None.

**Test.** `TestStoppedIndexPacesItsRetries`. The bug was not shown on processes.
