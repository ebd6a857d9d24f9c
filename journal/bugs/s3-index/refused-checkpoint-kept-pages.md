# A refused checkpoint kept its pages, and was repeated every 10 minutes

**Found by** an independent test of the index's fixes. With one damaged row, a journal of 17 MB grew to 157 MB. The verification of checkpoints caused this.

**Cause.** Only a later, successful checkpoint released the pages of a failed one.

**Fix.** A checkpoint that fails before its record releases its pages. After damage or a difference, the writer scans once a day, and keeps reporting the error.

**Cost.** None.

**Tests.** `TestRefusedCheckpointKeepsNoPages`.
