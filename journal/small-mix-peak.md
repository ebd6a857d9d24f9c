# The peak of the small mix, and what remains above the floor

**Problem.** The small mix held 128,000 reads/s on 8 cores in two runs of three, at 53 to 56 µs per read. The targets were 34 µs, and three times SeaweedFS's rate.

Unless a section says otherwise, 30 nodes had 8 cores of an AMD EPYC guest whose other cores were busy.

## Where the time goes

This is one profile of `03e3417c` at 120,000 reads/s and 58 µs per read: 198,000 `perf` samples, during which a node was killed. Each stack counts in one row.

| Work | Share | Kernel's part of that |
| --- | --- | --- |
| Sending to viewers | 22.7% | 21.8% |
| Receiving and answering their requests | 12.4% | 3.7% |
| Messages between nodes, with TLS | 20.7% | 11.1% |
| Logic of misses and cold reads, with digests and reading replicas | 14.6% | 1.0% |
| Serving shards | 5.1% | 2.5% |
| Polling, sleeping and scheduling | 8.7% | 4.9% |
| Demotion, with every write of the store | 5.0% | 1.3% |
| Uploads | 3.0% | 0.1% |
| Heat | 4.0% | 0.2% |
| Other | 3.9% | 1.7% |

The kernel has 48%, or 28 µs per read. So with today's messages, 34 µs would leave 6 µs for all Go code, which now takes 30. [`bench/floor`](cost-of-a-hit.md) takes 28 to 33 µs without uploads, heat or hedges.
No line of ours has over 0.6%, and the largest are the first accesses to an object.

**Wrong guess:** that uploads and demotion were still the largest gap. They were 27% of the mix in 0.4.0, by subtraction. They are now 8% of the profile without their messages, or about 1.9 ms per video.
The earlier figure of 3.4 ms is from a benchmark of uploads alone.

## What each change gains

Half of the nodes ran each binary under 112,000 reads/s, and then the halves swapped. The figures are shares of the old binary's 158,000 samples.

| Change | Function | Before | After | Kept |
| --- | --- | --- | --- | --- |
| A chained index instead of a map in the heat tables, prefetched for 64 videos at once | `Tracker.RecordHeat` | 1.82% | 1.32% | Yes |
| Load a poll's sockets together | `queueEvents` | 0.35% | 0.21% | Yes |
| Load a batch's fetches together | `shardMessage.HandleReply` | 2.18% | 2.00% | Yes |
| Due times inside the timer heap | The heap's functions | 0.35% | 0.26% | Yes |
| Prefetch all of each chained cache entry | `Cache.Get` | 0.49% | 0.50% | No |
| No closure before a connection's read | `prepareBatch` | 5.79% | 5.80% | No |

That adds up to 0.9%, and **it does not show in the processes' CPU time**: new over old was 1.001, 0.993, 0.999, 0.995, 0.996 and 1.009 in six slices of 12 s.

The first version of the index lost a chain when a merged entry replaced a stored one. The existing property test has consecutive keys, and merges only into an empty table. `TestIndexMatchesLinearSearch` finds that fault.

## Longer polls use up the margin of cold reads

One run of 136,000 reads/s, with a node killed, changed its variant every 10 s, three times each.

| Variant | Cores used | Cold p99 of the worst region, ms |
| --- | --- | --- |
| Polls every 5 ms, as shipped | 7.2, 6.9, 6.5 | 180, 201, 143 |
| Every 10 ms | 6.8, 6.8, 7.0 | 195, 193, 205 |
| 5 ms with `SCHED_BATCH` | 7.3, 7.5, 7.0 | 184, over 1% refused, 184 |
| 10 ms with it | 6.8, 6.7, 6.4 | 203, 199, 180 |

The longer interval saves about 4%. But a cold read waits for about eight polls, and its limit of 200 ms is the first that a busy cluster misses. Neither variant was kept.

**Hedges did not multiply below saturation.** The bytes between regions per read were about 230, both at 120,000 and at 136,000 reads/s. In the three seconds in which the cores were full,
jobs, which include the answers of hedged candidates, rose from about 0.24 to 0.35 cores. A holder that waits for a core is [still hedged](bugs/reads/hedges-on-busy-cores.md).

## The demotion queue is flat, and its check is noisy

About one run in ten was not steady, because its demotion queue had grown. In that run of 136,000 reads/s, the queue was sampled every 1.3 s for two minutes.
It had no trend, and moved between 4,600 and 9,600 replicas around a mean of 7,000. One batch releases up to about 1,500 replicas, and the check allows a growth of 1,900 between two single samples.
Of the 47 pairs of samples that were 60 s apart, 4 exceeded that.

So demotion keeps up, and the check sometimes rejects a steady run. It was left as it is: a mean or a fitted slope would be less noisy, but would miss a stall in a run's last seconds that the check now finds.

## The search for the peak

Each series had a fresh guest of 32 cores that ran nothing else, and used `bench/mix.sh` with a warm-up of 62 s. Every run was steady. No rate was repeated.

| Reads/s; commit | CPU µs per read | Hot p99, ms | Cold p99, ms | Seconds that the guest's cores waited for the host | Outcome |
| --- | --- | --- | --- | --- | --- |
| 128,000; `3d514827` | 55.6, 50.3, 56.7 | 201, 10.8, 13.6 | Failed, 148, 170 | 8, 4, 26 | The first run refused 60,000 requests in its first 20 s. The cause is unknown |
| 120,000; `d675a472` | 57.6, 55.5, 49.8 | 17.4, 12.2, 9.9 | 199, 156, 139 | 337, 250, 12 | The first run had a cold p99 of 203 ms in one region |
| 112,000; `d675a472` | 53.1, 52.6, 50.5 | 10.1, 9.5, 10.4 | 141, 137, 141 | 8, 6, 2 | All three held every limit, without a failure |

In the first series, SeaweedFS 4.18 held 55,973 hot reads/s on the same 8 cores, and failed at 59,184.

## Not done

The read packages did not shrink, and [both forms of a stream](peer-side-of-reads.md#size) remain. Removing the blocking one would move large responses to the loops, which is a redesign.
