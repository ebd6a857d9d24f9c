# The repair queue counted deleted videos

Repeated runs of `TestSeeds/95` failed 36 of 320 times, with a queue of 1 to 6 on converged disks.

A trace showed that a lagging peer had commit markers of deleted videos, and that listing them failed. The bucket kept its estimate until the next periodic round, up to two minutes later.
A record whose repair failed stayed in the count after its deletion too.

A listing now replaces the estimate, and a queue of up to 4,096 listed IDs is listed again every 2 s. That repairs nothing, because a retry on a full disk would rebuild and discard a batch.
A longer queue still waits for the next round. The seed then passed 320 of 320 runs.

Test: `TestRepairQueueOmitsVideosDeletedAfterFailedAttempt`.
