# Three checks of demotion had been loosened

**Found by** an independent review of the tests' history.

| Check | Loosened to | Now |
| --- | --- | --- |
| `TestRegionWipedDuringBulkDemotion` | A backlog of 2,000, repair at 1 GiB/s, and any number of reads with `503` before the wipe | The original 8,000, the default rate, and under 0.1% of the reads. Uploads could get `503` from the first version on |
| `TestThirtyNodes` | The storage ratio left out the files of the empty nodes | The former limit on all files applies beside the newer two |
| The steady state of `bench` | A short demotion queue may grow by its Poisson noise | The former limit: a tenth, or the replicas of one second's uploads |

The restored tests showed no fault of the system.

At one upload a second, that limit lets the queue grow by one video. Two samples of a steady Poisson queue with a mean of 4 videos differ by more than that, upward, in 30% of the runs.
That computation at first kept the allowance, but with it a queue that had tripled counted as steady. A run that cannot show a steady state now does not count, and `TestShortDemotionQueueMayGrowOnlyByOneBatch` checks the limit on both sides.
Six runs of the small mix at 1 and 5 uploads a second met it, with queues that grew by at most 8 replicas. The real-size mix was not run again, and may still miss it by chance.
