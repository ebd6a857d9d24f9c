# An independent check of scans, light clients and slow resolvers

A model that wrote none of that code read the fetch machine, the flights, the job queue and the overload limiter, and aimed faults at them.
It also followed up the findings of [the previous check](independent-check-of-batch-reads.md). It found no wrong byte, and no started view that was cut off.
All figures are from the **simulation**. Hard disks there mean twelve nodes of width 4.

## Fixed

| Finding | Before | After | Change |
| --- | --- | --- | --- |
| A viewer's kilobyte rebuild shared its shard messages with a scan. It waited for all their reads, which also got its priority, and so counted as a backlog | Beside 48 scanning clients on disks of 50 ms, 4 to 11 of 60 viewers were refused, and the slowest took 1.0 to 2.5 s, in three runs | None was refused, and the slowest took 224 ms, in five runs. The scan completed 154 to 205 reads instead of 223 to 232 | A batch has separate messages for batch reads |
| A scan still made healthy holders slow, or even stalled, which uploads avoid | 48 batch reads on disks of 100 ms: 4 to 10 of 12 holders were slow. Kilobyte videos made five stalled | None | A batch read reports no late source, and its messages and heads have the timeouts of background work. A late head also caused a needless rebuild |
| A viewer who joined a batch read waited for its queued disk reads | 200 kB: up to 1.5 s in two runs | Up to 335 ms in eight | The reads of one chunk or of a head are repeated for the viewer, once they are late by the batch class's own limit |
| A light client's view had no start timeout | 16.6 s behind a full link | `503` after 4 s | The stream enforces the deadline |
| A slow resolver caused a second rebuild of up to 256 KiB | Two resolvers | One, above 64 KiB | Slow owners and resolvers are skipped only up to 64 KiB. A larger video of one chunk waits for them, as in release 0.6.0. That cost was not measured |
| `export` failed in an overload | Eight attempts, by reading | A test's download outlasts refusals for 10 minutes | A batch client repeats such a read for up to an hour. It recognizes the overload by the start of the problem's `detail`, so a lost video still fails after eight attempts |
| `node --check` accepted a public certificate for another name | Accepted | Refused | It compares the node's URL in its newest map. A URL with `http` or an IP address is skipped, because it precedes `cluster set-urls` |

The tests are in `simulation/read_classes_test.go`, `client/batch_test.go` and `node/publichost_test.go`. `bench --retry-budget` now has a unit test too.
The simulated page cache let a viewer's read wait for a queued read of repair, which a real disk queue lets it overtake. It now keeps the two apart.

## The limit of the hard disks' overload test

`TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce` replays exactly: three runs of one build had the same p90 to the nanosecond. So it cannot fail by chance, but any change to the code draws another sample.
Each sample below is the p90 of a disjoint set of ten seeds, without exact replay. Its limit is 1,500 ms.

| Build | Samples | p90, ms: lowest, mean, highest |
| --- | --- | --- |
| Before this check | 5 | 1,225; 1,283; 1,345 |
| `7734d97b`, which delays the local reads of disks that the link's latency shows as fast | 9, and a tenth failed on one run's p90 of 2,802 ms | 1,334; 1,406; 1,475 |
| **Disks count as fast only after a reply with a short disk time** | 10 | 1,198; 1,269; 1,388 |
| Not kept: also no spare shards at all | 10 | 1,209; 1,278; 1,376 |

The link's latency starts as that of flash, and includes the candidates' answers from memory. So the first reads of an overload waited, and reported their backlog later.
The test is unchanged. Its limit is now about three standard deviations of 74 ms above the mean, so a change can still fail it, rarely. The remaining cause is [a known issue](bugs/reads/rotating-resolver-missed-disk-backlog.md):
all views are admitted until a first read has ended. Compare several sets of seeds after each change to batches or spare shards, because the default set passed with `7734d97b`.

## Read without a finding

The job queue runs its oldest job after 16 others, so no class starves. Only a new view expires in a window, and a stream repeats any other fetch that is refused.
In `TestLightClientsViewEndsAtTheStartTimeout`, 100 later slices queue behind a full link for longer than the start timeout, and all arrive.

## What remains

- A viewer who joins a batch read's rebuild of several chunks still waits for its disk reads. Their late replies then count against the holders.
- By reading, the waits of batch reads still enter a link's latency estimate, as those of repair do.
- A slow node can still cause a second rebuild of a video of up to 64 KiB. In release 0.6.0 only a failed one could.
- `--check` also fails while a node's former `https` URL has a DNS name that the public certificate lacks. Its message names `cluster set-urls`. `status` still reports no such mismatch.
- The changed client has not run an `export` against overloaded processes.
