# One memory allowance of 2 GiB

**Problem.** Release 0.4.0 promised the cache plus 2 GiB. Each use of memory has its own budget, and those add up to 3 GiB before garbage, so the manual was changed to 8 GiB.
Nobody had measured all uses at once. The sum was not even a bound: it omitted the fragments that repair computes, up to three batches of 256 MiB, and all messages from peers below 32 MiB.

## Method

`TestCombinedLoadStaysWithinMemoryAllowance` aims everything at one of nine nodes with TLS and default settings: 8,000 paused players, 1,200 that seek in hot and cold videos, and 600 uploaders that time out after 5 s and retry.
The node repairs its wiped disks meanwhile, and four videos of 256 MiB are demoted at once. The load lasted 50 s, on 16 cores that other work kept busy. The cache is 256 MiB, so the bound is 2,304 MiB.

| Build, alternating | Peak resident MiB, with the cache | Seeks admitted | Paused reads admitted |
| --- | --- | --- | --- |
| `03e3417c` | 2,658; 2,660; 2,489 | 2,372; 3,363; 2,774 | 14,589; 15,881; 15,321 |
| With the change | 2,049; 2,044; 1,933; 1,976 | 2,213; 2,963; 1,267; 1,971 | 12,525; 14,986; 10,032; 12,611 |

The refusals, the lower soft limit and the smaller budgets were measured only together.

Before the change, a heap profile near the peak had 1,435 MiB live: 697 in pooled buffers, 256 for one encoding, and most of the rest for TLS connections and their backlogs. The soft limit added half of that as garbage.
The node had at most 9,900 goroutines in the samples, about one per connection, so timed-out uploads did not accumulate.

## Options

| Design | Decision |
| --- | --- |
| Shrink every budget until the sum fits | No. By arithmetic, 2.5 GiB remain after the fragments' budgets are cut to their minimum. The rest would halve the read-ahead and the uploads of every node, for a load that few ever have |
| One semaphore in place of all budgets | No. The budgets are separate so that a hot read waits for no cold one, and no node waits for a peer that waits for it. It would also miss every use that nobody has counted |
| Only a fixed soft limit | No. The collector would run continuously once the live heap reaches it |
| **Chosen:** keep the budgets, and measure their sum | Above 1,280 MiB in use, the gateway refuses uploads and cache misses. The soft limit is at most 1,792 MiB |

The live heap is known only after a collection. The soft limit forces one before 1,792 MiB, so that bounds how late a refusal starts.
A node that refuses allocates little, and would not collect again for two minutes. So during a shortage it collects at least once a second.

Fragments of large videos are not refused by that measurement, because clients could then starve repair. They must fit between the two limits instead, and must never cause a shortage by themselves.
So received ones have 256 instead of 704 MiB, and repair shares the 264 MiB of one encoding pass. Sending and receiving keep separate budgets, or nodes that all send could accept nothing.

**Costs.** During a shortage, a range that continued a view got `503` too, [until 0.6.0](bugs/reads/memory-shortage-refused-started-views.md). The repair of a video with over 32 MiB of fragments can wait for the demotion of another.

**Limits.** This is feedback, and no proof. Connections, hits and the requests of peers have only their own budgets. An `upload.max_bytes` above 384 MiB makes fragments that exceed theirs at width 3, which was not measured.
