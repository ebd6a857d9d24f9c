# Reclamation fell behind writes

**Found by** a run of the tests on two busy cores, in which `TestReadsDuringReclamation` spent 22 minutes in one call of `ReclaimSpace`, and ended while punching holes.

The first guess was the [pacing](unpaced-reclamation.md). But that call is unpaced, and the run's log was lost. A reading of the code, and stacks from repeated runs under load, showed three faults.

| Cause | Fix | Test |
| --- | --- | --- |
| A writer could take a video's lock, or the log, again before the waiter that it had woken. Compaction starved while garbage accumulated | Waiters for a video are served in order, and sealing a segment precedes new commits | `TestWaiterPrecedesRepeatedWriter` |
| A round erased every dead record with its own system call, even in a segment that it then unlinked. If records die faster than that, each round is longer than the last | A segment with more dead records than 64 plus its live pages is compacted instead. It is erased in place if that fails, as on a full disk | `TestReclamationKeepsUpWithChurn`, `TestManyDeadRecordsAreErasedWithoutSpaceForCompaction` |
| A node's rounds stayed at a fifth of their speed, whatever their backlog | Pacing ends once a round has lasted as long as the erasure delay | `TestPacingEndsInLongRound` |

The last two fixes alone did not help the test. Two processes per build repeated it for 70 s on two cores, beside four busy loops: the old build completed no run, and the new one nine, of 2 to 29 s.
The 22 minutes themselves were not reproduced.

**Cost.** A mutation can wait behind an earlier one that shares a video and is itself waiting, for up to 3 s when a disk stalls. A round of over 30 to 60 s competes with reads, as in 0.3.0.
