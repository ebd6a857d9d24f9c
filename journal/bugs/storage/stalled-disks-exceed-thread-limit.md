# Stalled disks could exceed the thread limit

**Found by** an independent reading of the storage code. No run has shown it.

**Cause.** A stalled volume blocks up to 512 reads, 512 writes and 512 fsyncs, each on a thread. Go ends a process at 10,000 threads, which seven volumes behind one hung controller could reach.

**Fix.** A node adds 1,536 threads per volume to that limit, and the services have no `TasksMax`. A bound that all volumes share was rejected, because stalled disks would use up the share of working ones.

**Cost.** The memory of those threads, during such a stall.

**Test.** `TestThreadLimitCoversStallOfEveryVolume` checks only the limit. It blocks no threads.
