# etcd's fatal errors were not logged, and two of its failures were permanent

**Found by** a review of the dependencies' failure paths.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without free descriptors, 3 of 3 controllers exited and logged no error | zap calls `os.Exit` while the line is still in the queue of the asynchronous log | The hooks for fatal errors and panics flush the log. All 3 now name the cause | `TestFatalMessageIsFlushedBeforeExit` |
| One failed `accept` ended the etcd listener until a restart | etcd's TLS listener leaves its loop at the first error | The controller wraps the socket itself, and retries | `TestAcceptIsRetriedUntilClose` |
| After a `NOSPACE` alarm, every change failed for good | The alarm is stored, and a controller has no client port for `etcdctl alarm disarm` | The quota is off, because compaction bounds the database. The leader clears an alarm that 0.4.0 has raised | `TestWritesResumeAfterSpaceAlarm` |
