# An independent check of ordered logs

The [ordering](ordered-logs.md) moves a node's only copy of each fragment. This check, by a model that wrote none of that code, read it against
[the guarantees](../docs/guarantees.md) and [local storage](../docs/storage.md), and aimed faults at it. It found no lost, revived or unerased record.

## Found

| Fault | Evidence | Fix |
| --- | --- | --- |
| The scrubber read each ordered fragment twice. It took the erased source for a suspect, and verified the key's live copy, with a seek. That lasted for as long as commit markers kept the old segment | 9 records read in place of 5, in `TestScrubReadsOrderedFragmentOnce` | A suspect must be the record that the index has at that position |
| Small fragments were copied many times, although the manual said once. A run below 3 MiB was merged again after every few arrivals | The table below | A number of adjacent fragments must also make a run long. [The store's README](../internal/storage/blobstore/diskstore/README.md#ordering) has the current rule |

Copies per fragment with the limit of 3 MiB alone. This is a **simulation** of the planner, with one seed and 1,000 fragments in a bucket. Every plan ended.

| Fragment | Arrival in upload order | Late by a mean of 100 neighbors | Random |
| --- | --- | --- | --- |
| 66 KiB | 2.2 | 7.2 | 14.3 |
| 200 KiB | 1.3 | 4.3 | 7.9 |
| 1 MiB | 1.0 | 1.5 | 1.9 |

## Checked without a finding

The tests are in `internal/storage/blobstore/diskstore/ordering_faults_test.go`. Each failed with the mutation beside it.

| Fault | Test | Mutation |
| --- | --- | --- |
| Tombstones, drops, overwrites, compaction, coalescing, power losses and index rebuilds between a survey and its moves. The store must equal `memorystore`, with one copy of each live payload in its files and none of any other | `TestOrderingAgainstModel` | A move of a dropped fragment queues a record |
| A crash or a failed fsync at each fsync, with erasures in three segments before their fsyncs. Then a restart with the page cache, and a power loss | `TestPowerLossAfterInterruptedOrdering` | An erasure has no fsync |
| A read, a verification or a scrub whose source is moved and erased after the lookup, with and without locators | `TestReaderWithOldPositionSurvivesOrdering` | A reader does not compare positions |
| A bad sector at and beside the boundary of two sources | `TestBadSectorDuringOrderingCostsOnlyItsRecords` | A corrupt source ends the step |

The first version of the model test passed its mutation: its small fragments put the bucket's mean below 64 KiB, so it seldom ordered anything.

**Rollback.** The store of release 0.6.0 wrote 240 fragments to two volumes on ext4. Today's store dropped ten and ordered the rest, and got `SIGKILL`: 12 times during the ordering, and twice after it.
The store of 0.6.0 then read all 230, with and without a compaction and after an index rebuild, reported no loss, and erased every copy after tombstones. That ran once, with test binaries of the package, and is not in the tree.

**By reading only.** A delete of a video that is being moved waits for its lock, which includes the commit's delay of up to 0.4 s.
A step delays erasures by its own duration, which is far below the default `delete.erase_within`. A restart replays at most the usual tail.

## Changed tests since `ec316bed`

| Test | Judgment |
| --- | --- |
| `TestSilentCellIsRemovedAfterRestartsOfTheControllers` | As strict for a silent cell: it keeps the wait for heartbeats, the refusal, the removal and every restart, and adds a restart before the join. It runs with a `repair.delay` of an hour in place of the minimum, and no longer removes a cell that has never started |
| `TestOnlyExplicitRateLimitsRebuilds` | Only a constant is renamed |
| The others in the store, in repair and in `internal/control` | They only gained cases |

## Not checked

- The ordering in a running cluster, and a rollback of whole nodes.
- Erasure's latency, start time and memory on a large or saturated hard disk.
- A full real file system beyond the ordering's own tests, and errors of `sync_file_range`.
- Batched writes of demotions and deletes, which were not in the tree yet.
