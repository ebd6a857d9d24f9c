# A burst of deletes piled up without bound on a full node

**Found by** an independent test of node removal. After 66,000 deletes over 480 connections, with the cluster on two shared cores, a node with full disks had 40,000 goroutines and 900 MB.
It stayed busy after the other nodes had become idle. No deleted video was served.

**Cause.** A delete is acknowledged without its slowest holder, so nothing slows what reaches that holder. Each request and each announcement started its own write, and none ended when its caller left.
A CPU profile showed them waiting for video locks, with over a third of the time in timers and scheduling, because each waiting write polls for a stalled disk.

**Fix.** Requests and announcements share 8,192 permits, and wait for one for at most 2 s, without polling. So the backlog is at most the permits plus 2 s of arrivals.

| After the timeout | Outcome |
| --- | --- |
| A request | `overloaded`. It removes nothing, because no node may have stored the tombstone |
| An announcement | The node [hides the video](unwritten-tombstones.md), purges its cache, and evicts the records in the background. Repair writes the tombstone |

Repair is exempt. Its loops wait for their own writes, and a refusal would delay a node's readiness.

**Runs** of that test on four shared cores, one each. None served a deleted video. The peaks are of samples, taken every 4 s with the fix and every 8 s otherwise.

| Build | Peak goroutines | Peak resident memory |
| --- | --- | --- |
| 0.5.0 | 1,732 | 316 MB |
| An earlier build of 0.6.0 | 43,807 | 629 MB |
| Before the fix | 20,841 | 557 MB |
| With 1,024 permits | 3,626 | 533 MB |

On two cores each, side by side, the peaks were 29,419 goroutines and 583 MB before the fix, and 5,640 and 406 MB with 1,024 permits. Both runs ended in under 140 s, so the lasting overload was not reproduced.

0.5.0 has no limit either, but kept up. So a full node has probably become slower per delete since then. The commit was not identified: the candidates are the
tombstones in place and the wait for reclamation. The fix does not address that cost, or most of the memory.

**What failed.** The first limit was 1,024. A permit lasts until its group commit ends, so it also limited the deletes of one fsync. An independent test with disks of 100 ms and 3,000 connections
got 357 and 392 deletes a second and thousands of `503`, against 1,438 and none before. With 8,192 permits it gets 1,541 and none. The original test passes with 556 MB; its goroutines were not counted again.
The rate probably falls in the same way beyond 8,192 concurrent deletes per node, which was not run.

**Cost.** A timer and a semaphore operation per tombstone write. A delete gets `503` if too many of its holders are that far behind.

**Tests.** `TestTombstoneRequestBeyondLimitIsRefusedAndRemovesNothing` and `TestAnnouncedTombstoneBeyondLimitHidesAndThenEvictsVideo` fail without the limit.
`TestTombstoneRequestBeyondLimitSucceedsWithinQueueTimeout` checks that a short wait refuses nothing.
