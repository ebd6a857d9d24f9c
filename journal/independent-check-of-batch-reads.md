# An independent check of batch reads, classes of work and the nodes' latency model

A model that wrote none of that code read the changes to the read path since `ec316bed` against [the guarantees](../docs/guarantees.md), and aimed faults at them.
It found no crash, wrong byte, loss or leak. The findings below cost only time, and only the second is fixed.

## Found

**A viewer who joins a batch read still waits for its disk reads.** `addViewer` raises the ticket, the later requests and the jobs. Shard reads that have been sent keep the disks' class for repair.
This is a **simulation**, with one seed: width 4, disks of 50 ms per read, and a scan of 64 videos at once. Each cell has the first chunks of 8 views. A joining viewer came 100 ms after the batch read.

| Video | Viewer alone | Viewer who joins |
| --- | --- | --- |
| 2 kB | 160 to 288 ms | 148 to 2,292 ms, four above 1 s |
| 200 kB | 135 to 198 ms | 135 to 751 ms |
| 600 kB | 134 to 198 ms | 134 to 181 ms |

Sending the reads again at the viewer's class would end the wait, but would move that range across regions twice.

**A scan makes healthy nodes look slow.** `isTimed` and the verdicts do not exclude batch reads, which wait behind every viewer by design. After the three scans above, the gateway took 9, 3 and 4 of its 12 holders for slow.
By reading, a refused batch read also makes the rotation skip its resolver (`RecordRebuild`). Batch reads now give the model neither samples nor verdicts (`TestBatchReadSaysNothingOfItsHolders`).

**A lighter client's view has no start timeout.** This is from reading only. `BeginUncachedRead` admits it as `PriorityStarted`, for which `fetch.StartTimeout` applies only after a failure, and a refusal is repeated.
That holds for 9 s or more after any refusal, while one address has half of the uncached reads. Behind two unevenly loaded proxies, the lighter one's views then wait instead of getting `503`.

## Checked without a finding

| Question | Method | Result |
| --- | --- | --- |
| Do the promises hold with batch reads? | One recorded history of 150 s at `3edf9516`: 12 processes, width 4, faults drawn from kills, pauses, wipes, cuts, and slow and stalled disks. 4,965 of 18,699 reads had `Priority: u=7` | No violation in 59 kinds of check, and no panic |
| Does an export finish on narrow links? | 90 cold videos, 185 MB, links of 4 Mbit/s, one run each | 30 s, and 38 s with the client of 0.6.0, which sends no priority |
| Does it finish while viewers are refused? | The same videos, 120 viewers, links of 1 Mbit/s for its first 42 s, one run | Exit code 0, and every file right. Viewers got 181 whole responses and 83 refusals, and none was cut off |
| Is a batch read cut off by busy disks? | **Simulation**: 32 later ranges beside 100 cold views a second | All ended without an error |
| Is an index from a newer map used with an older view? | Read the uses of node indexes from responses and shared tables: resolvers, parents, busy nodes, summaries, slow neighbors, the upload directory, an upload's failures | Each is bounded or has a view that is at least as new |
| Does 0.6.0 accept the new fields? | Read its decoder of `ReadChunksRequest` | It skips `IsBatch`. Summaries and resumable uploads wait for format version 4 |
| Is anything verified less, or kept without a bound? | Read `verify.go`, `verifyStripes`, the client table and the job queues | No. Packages `durability`, `erasure` and `buffer` are unchanged |

## Changed tests

| Change | Verdict |
| --- | --- |
| `TestLateResponsesMakeAPeerSlowButNotStalled` became `TestTwoLateVerdictsMakeASourceSlowUntilTheyDecay` | **Weaker.** The old input was late, late, timely, and the peer stayed slow for 10 s. The model is no longer slow 9 s after that input, and the new test adds a third late verdict |
| The tests of the summaries start at a seeded phase | Same assertions, but one phase for each test. `test/explore` does not list that package, so nothing tries another |
| The merge test of the load generator | As strict about its own rule. That rule may exclude half of a region's instances in a window, where the old one allowed a tenth of all. The full summary stays |
| `TestRebuildAsksNoSlowHolderOfAnotherRegion` lacks cores | As strict, together with the new test of spare shards |
| Mutants share one build | As strict. No guard was removed, and a mutant that is not selected makes its guard fail. As before, no run shows that a guard's test passes in that build without a mutant |
| `explore -replay` | As strict. A malformed line and a missing test both fail |
| The others, outside `blobstore` and `control` | Renames, or further assertions |

## Not checked

An export that fails because its reads are refused; a cluster of mixed releases; the race detector; the random schedules of the simulation with batch reads; and any run of `mutate`.
The diff between 0.6.0 and `ec316bed` was searched for mixed views only, and not read in full.
