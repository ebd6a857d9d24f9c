# Tests that release 0.5.0 had loosened

An independent review listed the tests whose limit, timing or workload had changed since release 0.4.0. The entries of the proxies and of panics have their own.

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestStartOvertakesViewsAndVerifications`, `TestStartWaitsForOneRequestOfASaturatedDisk` | A start could wait for two requests instead of one, and the second test's load had become background work | Restored. The disk queue again reserves its last slot for starts, however many views wait. A saturated hard disk then idles during each wake-up of the process |
| `TestOnlyLargeUploadsArePacedAndOnlyWhileViewersWait` | 450 instead of 400 ms | Restored. A paced upload starts at 28 instead of 24 MiB/s, and the target delay stays 2 ms |
| `TestCatchUpSurvivesCrashAtEachMessage` | Four crash points instead of eight | Restored. The catch-up of one slot now has only four messages, which was the reason, but the other has more. The points five to eight therefore crash a node only in that one, where the test requires them |
| `TestSlowestReadOfEachIntervalIsLogged` | The check before the interval's end | Restored under the log's mutex, beside the check of the timestamp |
| `TestReleaseUnderOldSlotListDropsNothing` | It blocks the holders' own commits | It stays, because a holder may now finish the demotion, and then rightly drops the replica. `TestDemotionWhoseCoordinatorCrashesDuringADrainLosesNothing` has the earlier faults under the simulation's oracles |
| The S3 index's simulation | It stopped the gateways before a rebuild, and showed deletions at once | Rebuilds run beside gateways and each other, and `Stat` lags by 5 s. Only a rebuild's transaction takes simulated time |
| `checkCardinality` | The 300 series excluded those of disks | It stays: the manual of 0.4.0 already gave one bound for the node and one for each disk, and the test checks both. The bound for a disk rose from 5 to 11 with the disk queue's metrics |
| `TestBacklogOfAnyLengthLeavesMostRequestsInTime` | The longest wait rose from 4 to 8 times the backlog, and the late share fell from 26% to 13% | It stays. By Little's law the mean wait equals the backlog, so the late share times the longest wait is at least 1. Restoring either limit loosens the other, and [the present pair serves more reads in time](goodput.md) |
| `TestColdStartWithPausedResolver` | The manual said that such a start never waits | It stays. That test was an expected failure in 0.4.0. Only a timeout reveals a silent node, unless every cold start asks two |

## Contradictions of the manual

Where two pages differed, the stronger statement now holds, except in these cases:

| Statement | Why the weaker one remains |
| --- | --- |
| A deleted video gets `410` within 5 s, or `503` | A node that may have missed a deletion [cannot know](fail-closed-lookups.md) |
| Erasure covers working disks of connected members | No process can write to any other |
| `Stat` reads no bytes | [Latent damage](bugs/reads/latent-damage-confirmed.md) is found only by reading the whole video |
| Some times of the policy are fixed | They bound batches and clock offsets, which do not scale with the heat |
| A private URL shares six characters with its ID | They name the placement group, by which proxies route |

## A test that was wrong

`TestStalledHolderCostsReadsLittle` failed 3 of 20 seeds. It expected the third of three reads, 8 s apart, to skip a stalled holder. A late holder is skipped for 10 s.
So if an earlier read had been late once, the second read skipped it and the third rightly tried it again: 210, 93 and 223 ms. The test now requires the same 130 ms of whichever read follows the second late one.

`TestThirtyNodes` failed once on a busy machine with a storage ratio of 1.8657, against 1.86. The ratio left out the files of empty nodes, but not the pages that each volume's first checkpoints add.
Those raise it from 1.859 to 1.861 within 5 s, and to 1.865 within a minute, so the test passed only if it measured first. That limit now counts segments alone, which take 1.857, and is 1.859. The limit on all files is unchanged.
An independent review confirmed the race, and found the replacement less strict: the other files may grow by 2,000 KiB instead of 610, because they do grow by 1,450, and segments gain 0.001.

## A second review

It judged five tests looser than before. Each now has a change of the product that it must notice, and was run with that change.

| Test | What it had lost | Now | The mutation that fails it |
| --- | --- | --- | --- |
| `TestStalledHolderCostsReadsLittle` | It accepted either order of its last three reads, and those often met no stall | They are `TestSlowHolderIsSkippedForItsPeriod`, with an exact order of five reads. It passed 100 of 100 seeds | A `latePeriod` of 5 or 20 s, or one late response instead of two. `health.TestLateResponsesMakeAPeerSlowButNotStalled` also has the 10 s |
| `TestThirtyNodes` | 0.001 for segments, and 1,390 KiB for other files | Segments have 1.858 again. The test waits for every volume's first checkpoint, and then allows a node 38 KiB for checkpoints and 94 KiB for the rest | One more page on each volume |
| `checkCardinality` | No bound on a node and its disks together | The earlier 300, plus the five series of a disk queue. The four counters whose series appear at their first event count as their usual 14, so no run differs | Three more series |
| `TestBacklogOfAnyLengthLeavesMostRequestsInTime` | With 100,000 clients the run ended after 10 s, before its limit of 16 s | A run lasts 20 backlogs, a client that still waits counts, and the 30 ms are the test's own | No turn for the oldest client after 10 s, and a `LateQueueTime` of 60 ms. It passed both before |
| The two tests of kilobyte videos on hard disks | Their limit was an expected race, which cannot fail | [The limit is required](bugs/reads/rotating-resolver-missed-disk-backlog.md#disks-that-have-served-no-read), over ten runs | The earlier disk queue |

The explanation of late, fast, late above was wrong. It is the order with every seed, because a call that times out marks its holder as stalled, for 5 s and then for 16 s. Only a shorter delay tests `latePeriod`.

Three limits did not return to their earlier values:

- The 610 KiB of growth cannot hold. `STATE` and the map's files still grow after the empty cluster is measured, and the growth without any checkpoint was 376 to 796 KiB in six runs. The new limits need no such baseline.
- A node and its disks have 303 series. Only the removal of exported metrics would restore 300.
- No order has both a longest wait of 4 backlogs and a late share of 13%. One turn in four gives 3.99 and 24.9%, and one in eight 7.98 and 12.5%. The test fails at one in four, and at one in sixteen.

## A scenario that asked for a refused removal

Seed 932716635 of `TestSeedsWithLateMountsAndNewGroups` added a node while the abandoned cell existed, and then asked for the removal of only the cell's first twelve nodes.
The planner refused that, as documented, because the added node had joined the cell. So the scenario was wrong: the manual says to name all the cell's nodes.
A first correction added no node while that cell existed, which also used up the later additions. The scenario now keeps every addition, and stops and names the nodes that have joined the cell.
With additions forced into that cell, 200 seeds passed, and 48 of their attempts at a removal named such a node.

## A third review

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestRollingUpgradeAndRollback` | From format version 1: the rollback, the repair in a mixed cluster, the refusal of the old executable, and the load and pins while 0.4.0 leaves | With both settings, the whole procedure runs from 0.4.0 to 0.5.0, and again from there to this release, still at version 1. After the finalization, both old executables must be refused |
| `TestStalledHolderCostsReadsLittle` | Its last three reads, and with them the 130 ms after eight stalled reads | Restored, for all four slots. `TestSlowHolderIsSkippedForItsPeriod` stays, and has both remote slots |

The earlier `TestStalledHolderCostsReadsLittle` failed by chance because a video's hash selects its remote region. With some seeds, fewer than two of the four large videos asked the stalled holder,
so the "two late reads" had not happened. All four now ask it, and so does the video of the last three reads, which earlier met only one of the two remote slots.
The unselected videos remain as a second case, which first ran only with seed 1, because about one in five other seeds fails it for that reason.

## A fourth review

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestStalledHolderCostsReadsLittle` | Its unselected videos ran with one seed | They run with every seed. The 300 ms always apply, and the last read's 130 ms if two large reads have asked the holder. It passed 90 of 90 seeds. A review found that this allowed 300 ms at the default seed, so the case of seed 1 stays too, with its unconditional 130 ms |
| `TestRebuiltDatabaseFreesAFullStore` | A second round of collection let it pass if the first always failed | One round must leave one extent. It passed 67 of 67 seeds, and seed 726250721 |

A first version counted every call to the stalled holder, and failed 6 of 42 seeds, which CI now runs. In those traced, up to three small reads and one large one were late, and the next read still asked the holder.
So late small reads do not make a resolver skip a remote holder: each pays a second round trip. That is open.
