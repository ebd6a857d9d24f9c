# Simulating the data path

## Problem
The promises depend on interleavings that tests of real processes reach rarely and cannot inspect: a slot that moves back while an acknowledgement is in flight, a region lost between two steps of a demotion. Every figure here comes from a simulation, on a machine shared with other heavy work.

## Design
`internal/datapath/simulation` runs the production `datapath.Node` in a `testing/synctest` bubble, on `memorystore`, the real planner, and a simulated transport with the real one's health states.

| Test | What it does |
| --- | --- |
| `TestSeeds` | 90 random actions per seed: uploads, reads, deletes, lists, demotions, promotions, drains, additions, mark-downs, crashes, power loss, pauses, cuts, lost and stalled messages, failing writes, stale maps, corruption, wipes, old disks, a rebuilt region. Then: convergence to the exact target layout, agreement of `status` with the disks, no write while links flap, and every video read after a region plus two machines are destroyed during new moves. Widths 3 to 5, and 9 in every 50th seed. |
| `TestFaultAtEveryStep` | Upload, chunked upload, demotion, promotion, delete, repair and handoff (16 to 144 steps each), with a crash, a total power loss, or the loss of a region plus two machines at each step. |
| Scenarios | One per guard, one per bug, and service during outages. |

**Oracle.** After every write it enumerates each region and each pair of machines, without package `durability`. A destroyed record counts as if it still existed on a machine of its own, which expresses "what remains of" the fault budget. Records on nodes that the map does not list do not count. Two stricter rules cover what the stripe's slack would hide: a handoff never drops the last copy of a fragment, and a first mark implies a durable stripe.

**Few groups.** Maps are cut to 1 to 5 groups, so that the few videos of a run meet the moves.

**Replay.** `go test ./internal/datapath/simulation -run TestSeeds -seed N -count 20`. A seed fixes the topology and the schedule. It does not fix goroutine order within an instant, map iteration or the production code's random numbers. Two failing seeds, replayed 20 times each on one core, failed again 6 and 20 times. A failure therefore prints the video's whole trace; every bug below was diagnosed from traces and then pinned by a scenario. Seeding the Go runtime through an overlay was not tried.

## Bugs found
No run lost a video or returned a wrong byte. The first 1,200 seeds found no product bug at all, although reading the code had suggested six; directed scenarios confirmed all six. The schedules then gained failing writes, faults per method, uneven weights and a check of the restart gate, and found the rest, each in at most 3 of 4,000 seeds. Random search alone is weak here.

| Bug | Found by | Fix | Regression test |
| --- | --- | --- | --- |
| Moves deadlocked: the new holder waited for the move to end before rebuilding, and the previous one kept its replica until the stripe was durable. | scenario | Wait only while the previous holder has fragments. | `TestMovesEndWhenPreviousHoldersLackFragments` |
| A node cut off while its informed neighbors restarted served a deleted video from its cache indefinitely. | scenario | Lagging neighbors are persisted, and told to empty their caches after a restart. | `TestCacheIsPurgedAfter...` |
| A node that missed its slot's move away and back vouched for tombstones that it never had. | scenario | A new version of a moving slot resets `IsSynced`. | `TestSlotThatMovedBackIsNotSynced` |
| A refused delete that survived only on a plain holder blocked that fragment for ever. | scenario | Owners pull tombstones from all holders of their region. | `TestTombstoneSpreadsFromAnyHolder` |
| A write delayed past the handoff's scan left a record for ever. | scenario | Writes and the scrubber detect stray records. | `TestLateWriteIsHandedOff` |
| A list counted a moving slot as complete, and omitted a video. | scenario | A moving slot counts as missing. | `TestListFailsWhilePreviousHoldersAreOutOfReach` |
| **Durability fell below the promise:** a node marked down just after a handoff returned, got another slot, and held the only copies of two fragments. | seed 484 | The sender keeps its copy until the stray fragment is gone. The first fix covered listed senders only; a run with 400 actions per seed showed the gap. | `TestHandoffWaitsWhileNewHolderHasAnotherFragment` |
| A previous holder never learned of a delete, so its replica stayed and its move never ended. | seed 451 | Any node with live records pulls tombstones. | `TestPreviousHolderLearnsOfDeletion` |
| A tombstone that no disk had stored was announced: `410` until the next restarts, and no repair. | seed 2057 | Announce stored tombstones only; repair stores an announced one. | `TestDeleteThatNoDiskStoredHasNoEffect`, `TestRepairCompletesAnnouncedDeletion` |
| A listing that a handoff had just emptied stood for every node with the same summary, so a restarted node served a deleted video. | seed 3527 | Trust the digest of what was listed; listings check the slot version. | `TestTombstonesHandedOffDuringSyncAreNotMissed` |
| Four candidates with an old map formed a tombstone quorum that missed a slot's new holder. | seed 3804 | One answer that reports a newer slot list voids the round. | `TestQuorumUnderOldSlotListIsRejected` |
| A moving slot counted toward that quorum although both its holders had been replaced. | seed 4378 | The previous holder must have been synced, and have lost nothing. | `TestReplacedPreviousHolderDoesNotCountTowardQuorum` |
| With a region plus two machines lost, fragments were handed to nodes that had not synced and now could not, so an intact video was unreadable. The reset of `IsSynced` above had widened this window. | seed 562 | The previous holder waits until the new one is synced. | `TestHandoffWaitsUntilNewHolderServes` |

Seed numbers refer to the schedule generator of their time.

One check was wrong. Seeds 301 and 111 expected an empty repair queue and no write 16 s after convergence, but a call whose message is lost waits for its 60 s timeout, and then repeats an idempotent step. Convergence now also waits 60 s after the last lost message; the checks are unchanged.

## Result after the last fix
Seeds from 1, in batches of 50 on 10 cores, built from commit 65a53b5 with any uncommitted work then in the tree: 10000 passed and 0 failed. They covered 172,230 acknowledged uploads, 1,275,611 successful reads, 32,986 deletes, 47,735 forced demotions, 266,642 slot moves, 232,181 crashes and 7,798 corruptions. A seed takes 0.2 to 0.4 s of CPU; `go test` runs 200, and `-seeds N` selects more.

## Removing each guard
`go run ./internal/datapath/simulation/mutate` compiles the simulation without one guard at a time, through `go test -overlay`. All 43 mutants fail, those of the store included; the command prints the complete table. "Promise" means that a promise or a rule of the oracle was broken. "Assertion" means that the scenario checks the guard's stated behavior directly, and says nothing about whether another guard would have prevented a loss.

| Guard removed | Test that fails | By |
| --- | --- | --- |
| an upload is acknowledged only when durable | `TestUploadOnFourReplicasIsRefused` | assertion |
| an upload is aborted only after a refusal, not after a disconnect | `TestUploadOfDisconnectedClientIsKept` | assertion |
| an acknowledgement needs the caller's slot version | `TestGatewayWithOldMapGetsNoAcknowledgement` | promise |
| a commit needs a durable stripe | `TestIncompleteStripeIsNotCommitted` | promise |
| a release needs a durable mark | `TestReplicasStayUntilCommitMarkerIsDurable` | assertion |
| a release needs the holder's own mark | `TestHolderThatLostItsCommitMarkerKeepsReplica` | assertion |
| a release needs a durable stripe | `TestReplicasStayWhileStripeIsCorrupt` | promise |
| a release counts verified fragments only | `TestReplicasStayWhileStripeIsCorrupt` | promise |
| a release needs an unchanged slot version | `TestReleaseUnderOldSlotListDropsNothing` | assertion |
| a release needs a fresh lease | `TestReleaseUnderExpiredLeaseDropsNothing` | promise |
| a handoff drops a fragment only after its acknowledgement | `TestFragmentStaysUntilNewHolderAcknowledges` | promise |
| a handoff waits while the new holder has another slot's fragment | `TestHandoffWaitsWhileNewHolderHasAnotherFragment` | promise |
| a handoff waits until the new holder serves the group | `TestHandoffWaitsUntilNewHolderServes` | promise |
| a handoff needs a fresh lease | `TestHandoffWithOldAcknowledgementDropsNothing` | promise |
| a handoff drops a replica only when the primaries are durable | `TestThirdReplicasStayUntilPrimariesAreDurable` | promise |
| a delete is acknowledged only when durable | `TestDeleteInIsolatedRegionIsRefused` | promise |
| a restarted node serves only after a tombstone quorum | `TestNodeRestartedInIsolatedRegionServesNothing` | promise |
| only a synced candidate counts toward that quorum | `TestReplacedNodesDoNotCountTowardTombstoneQuorum` | promise |
| a replaced previous holder does not count toward that quorum | `TestReplacedPreviousHolderDoesNotCountTowardQuorum` | promise |
| a quorum under a slot list known to be outdated does not count | `TestQuorumUnderOldSlotListIsRejected` | promise |
| repair refuses to restore a replica of a committed video | `TestReleasedReplicaIsNotRestored` | assertion |
| a handoff drops only under the acknowledgement's slot version | `TestFragmentSurvivesSlotMovingBack` | promise |
| a handoff drops a mark or a tombstone only when the candidates are durable | `TestTombstoneStaysUntilCandidatesAreDurable` | promise |

Two scenarios stopped failing when the handoff gained its lease and its wait for the new holder, which masked their guards. The command showed it, and the scenarios were rebuilt.

## Limits that remain
- A restarted node can serve a deleted video until it next syncs, if every candidate that it reaches has an outdated map while a region plus two machines are silent. Nothing short of consensus tells it of the newer map.
- A restored old disk vouches for tombstones that it has lost, so it counts as one of the two machines.
- A cache keeps a deleted video if its node is cut off and all informed neighbors lose power within about 0.3 s of the delete, before they have persisted that it lags.
- The 5 s bound on deletions is checked only after 5 s without a cut, a pause, a message fault or more than two stopped machines. The restart gate is checked throughout.
- A paused process stops at its next write or message, and its timers keep running. All clocks agree. Completed writes are durable: torn writes and compaction are tested in `blobstore`. The controllers are a stand-in, and each map has one cell.
