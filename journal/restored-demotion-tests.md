# Three checks of demotion had been loosened

**Found by** an independent review of the tests' history.

| Check | Loosened to | Now |
| --- | --- | --- |
| `TestRegionWipedDuringBulkDemotion` | A backlog of 2,000, repair at 1 GiB/s, and any number of reads with `503` before the wipe | The original 8,000, the default rate, and under 0.1% of the reads. Uploads could get `503` from the first version on |
| `TestThirtyNodes` | The storage ratio left out the files of the empty nodes | The former limit on all files applies beside the newer two |
| The steady state of `bench` | A short demotion queue may grow by its Poisson noise | Unchanged, because the old rule was wrong |

The restored tests showed no fault of the system.

At one upload a second, the old rule let the queue grow by one video. Two samples of a steady Poisson queue with a mean of 4 videos differ by more than that, upward, in 30% of the runs.
`TestShortDemotionQueueMayGrowOnlyByItsNoise` now bounds the allowance on both sides.
