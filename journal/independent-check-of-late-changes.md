# An independent check of late changes and changed tests

A model that wrote none of this code read the last changes to the identity of disks, the volume's lock, ordered logs, repair's batches, resumable uploads, held nodes and the days until full, and aimed faults at them.
Nobody but that model has checked its fixes and its changes of tests.

## Fixed

| Fault | Fix | Test |
| --- | --- | --- |
| **A resumable upload was acknowledged with a deleted ID.** A disk was copied after the ID was recorded. That completion failed, and its ID was withdrawn and deleted. After a restore of the copy, the node took the tombstone for a client's delete of a durable video. [An earlier check](independent-check-of-resumable-uploads.md#not-fixed) had found this by reading | The upload is lost, and answers `404`. A new ID could bring back a video that a client has deleted | `TestOldDiskAcknowledgesNoWithdrawnID` |
| The days until full counted the free space of held and draining nodes. So `cluster add --hold` could end the alert without adding any usable space | Neither counts, and a draining node's fragments count against the others | `TestDaysUntilFullCountOnlySpaceThatGetsFragments` |

The first fix changes what `TestOldDiskKeepsTheRevealedID` expects for a deleted video: `404` and no bytes, in place of the deleted ID. It still requires that no ID is issued and no video returns.

## Found, and not fixed by this check

The counts are those of the planner at width 9, before the redesign of growth.

| Fault | Evidence |
| --- | --- |
| A held node changed the plan of an ordinary addition, because its cell counted toward the mean size of cells | 16 nodes per region, and 12 more: no move without a held node, and 2,208 with one per region |
| Nodes that `--cell` added to the held cell formed no cell, and no longer counted as held | 12 nodes per region stayed without a slot |
| A failed `PATCH` names the path of the node's disk to the holder of a signed URL | Seen with `ENOSPC` and `EIO`. The key is shortened |
| The loss of an upload to a bad sector is not stored | After a restart its `404` became offset 0, and it completed with the right bytes |

## Checked without a finding

| Subject | Check |
| --- | --- |
| The disk ID that pending disks keep, and proposals from before a registration | Read only. The ID proves a first start only if the map registers it and names no disks, and every commit, copy and reset clears it |
| The volume's lock | Read only |
| Ordered logs | `ENOSPC` at each write or fsync of a step, once or from then on, and then deletes without a restart. No copy remains (`TestDeleteErasesEveryCopyAfterOrderingMetFullDisk`). The crashes were read, with their existing tests |
| Repair's batches of 8 MiB | Read only. A failed or unverified sum falls back to a decode, and a task ends only if the store has its record |
| A held node's cache | **Simulation**: a delete while the node is paused, isolated, or cut off from one region, for up to 2 minutes (`TestHeldNodeServesNoCachedVideoThatWasDeletedDuringAFault`) |
| Resumable uploads over TLS, on nine local nodes, once each | A connection that breaks within a TLS record; a changed, truncated or removed data file; a removed directory; a volume that opens late; a full disk; write errors, fsync errors and bad sectors; five kills during or after the last `PATCH`. Each of 16 IDs read back exactly, and `list` had 16 videos. The upload of the removed directory got `404` |

Callbacks over TLS, and held nodes as real processes, were not run.

## Changed tests

| Test | Judgment |
| --- | --- |
| `TestNodeThatWasReplacedUnderItsAddressStopsServing` | Both outcomes are right, but the test **could still fail by chance**: a process can refuse with the map's reason, and then exit. Its wait also ignored a served request. It now accepts the exit at any time, and fails at any status but `503`. By reading, its first wait cannot fail by chance: both fences have its text, both last, and the exit needs the address |
| `TestLargeClusterStaysReadable` | The same assertions. The new wait avoids a shift of the page by its first rates, which a user can still meet |
| `TestTwoLateVerdictsMakeASourceSlowUntilTheyDecay` | **Weaker**: it has three late verdicts. A new test has two. The product has changed too: after a timely verdict, the source stays slow for 0.15 to 1.15 s, where it was 10 s |
| The summaries' tests | They had one phase each. `test/explore` now varies it. Seeds 2 to 6 passed |
| `withheld_test.go` | Moved to `joining_test.go`, but **weaker**: nodes that bring groups no longer join one by one. They still can, once the leader has waited `repair.delay` for them. 8 nodes per region added to 10 then took 2,513 moves for 1,420 necessary ones, and the old bound was 1.1 times those |
| `startshards_test.go` | It had lost the fragments without a trailer. `TestFragmentsWithoutTrailersServeAndGainHeads` restores them with their latency bounds. The other cases are in `heads_test.go` |
| `unstarted_receiver_test.go`, `startshard_test.go`, `browser_test.go` | Moved, or their subject is deleted |
| `pin_upgrade_test.go`, `faulty_disk_tiering_test.go`, `registration_test.go`, `upgrade_test.go`, `uploadsearch_test.go` | Their subjects are deleted: format versions 1 and 2, slots on unstarted nodes, and the search for an upload |

## The guarantees since release 0.6.0

Two known violations of promise 1 are gone. Three statements are weaker, and the manual says each.

- The renewal of the budget after a replacement needs a controller quorum. With a region down, so do the writes of that node's groups. Before, no promise depended on the controllers.
- A silent holder of a head delays the first chunk by up to 200 ms, or three round trips. Start shards hid any one silent holder.
- A video of up to 256 KiB may be rebuilt twice if a node is slow.
