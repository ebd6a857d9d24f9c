# A replay could start inside a void record

**Found** by a review of coalescing.

**Symptom.** After a restart on a full disk, the next restart took a hole for lost records, and compared all indexes or made the node catch up again.

**Cause.** A start moves the end of the log to the end that `STATE` records. Coalescing may since have covered that position with a `void` record. The next checkpoint then stored it as the start of the replay.

**Fix.** A start moves the end of the log on to the end of the last valid header, and coalescing spans no end that a checkpoint is about to store.

**Test.** `TestReplayStartsInNoVoidRecord`.
