# Bulk deletes beside a full node became slow

**Found** in a rerun of an independent test of storage, which uploads and deletes 66,000 tiny videos while other files keep one node's ext4 disks full.
It took 203 s at 4b5b456, and did not end within 520 s at de811b6, side by side on 8 cores each.

**Causes.** A full node pulls the tombstones that it could not write in every round, in large batches. Profiles showed two loops that turned the resulting queue into a lasting overload.

| Loop | Share of the node's CPU | Fix |
| --- | --- | --- |
| Each release of a video lock woke every waiter. Since the [fix for starvation](../storage/reclamation-fell-behind-writes.md), each then rescanned its whole batch under the one mutex | 34%, with 638 waiters | Each video has a FIFO queue, and a release wakes only the requests that it unblocks |
| Each write older than 3 s looked for a stalled disk 20 times a second, through a listing that calls `statfs` on nearly full disks | 88%, with 3,100 writes, 25 s later | It reads the stall flags alone |

With both fixes the test passed in 266 s on 4 shared cores, with 42 waiters in a sample. They were not timed separately.

**Why one node slowed everyone.** A delete needs no tombstone from the full node. But the command sends its requests to the gateways in turn with a fixed concurrency, so they gather at the slowest:
the full node and a healthy one had answered the same number, and the healthy one was idle. Each delete also waits up to 250 ms for its gateway's neighbors to log it. Neither was changed.

**Cost.** One allocation per locked batch. A full node still repeats its failed writes, which took 30 to 40% of a core in this test.

**Tests.** `TestUnlockDoesNotWakeUnrelatedWaiters`, `TestVideoLocksAreExclusiveWithDuplicateAndSkippedHashes`, `TestSlowWriteDoesNotPollFreeSpace`.
