# Whether the changed tests are as strict

A model that wrote none of the changes since release 0.2.0 compared each changed or deleted test with its original, and read the source for defects.

## Tests that had lost a case

With the first two restored, the whole simulation passed, so neither change had hidden a failure.

| Test | What it had lost | Now |
| --- | --- | --- |
| The seeds, through the wait in `runSimulation` | Their first faults no longer met holders that were catching up | Seeds skip the wait. Scenarios keep it, because two of them had passed only thanks to unready holders. With `-skip-ready-wait` they all run from the original start too |
| `TestListFailsWhilePreviousHoldersAreOutOfReach` | A 5 s sleep exposed a defect, but replaced the original timing | Runs with both timings |
| `TestErasure` | It gained the deadline, but asked `explain` only after it, so an early report of erasure would pass | Checks both |
| `TestOverlappingRangesFetchEachChunkOnce` | Its readers were no longer concurrent, and no bytes were compared | Both restored |

## Tests that stand

| Test | Verdict |
| --- | --- |
| `TestReturningVolumeIsReconciled` | As strict. The values now survive a return, because no member lost a record. It also requires the record of that return, and compares the same content |
| Convergence of the simulation | As strict. A holder that is no candidate must end without any record of a deleted video |
| `TestRequestedRoundsAreCoalescedAndBackOff` | Stricter: 5 to 8 rounds a minute under congestion instead of 25 to 30, and a case without congestion |
| The storage ratio of `TestThirtyNodes` | Stricter. Its two limits add up to 1.872, against 1.8805. The 1.86 leaves out the files of the empty nodes |
| The steady state of `bench` | Looser for a small run: the queue may grow by at least 25 replicas, against 10 at 100 uploads. The old margin counted videos, and the queue counts replicas. It is equal for a large run of a minute, and stricter for a longer one. Demotions must still match uploads. It is no fault test |
| `TestSeeds`, `TestHistoryUnderRandomFaults`, `TestRegionWipedDuringBulkDemotion`, the checker's schedule | Stricter: the same seeds, with required kinds of fault, a restart of the survivors, or real-size videos |
| `TestMemoryStaysBounded`, `TestSlowClients` | Stricter: every client must be admitted, and the second is no longer skipped |
| Two latency tests of uploads | The same limits. They start once the holders serve, because an upload now waits for that |
| `TestReplicaProgress`, the pacer, `TestRestOfColdVideoIsKnownToBeOutOfReach`, read-ahead, `TestSourceReplaysWithinItsBudget` | They assert a changed rule, as exactly as before |
| The window, connection limits, frames, probes | Only the setup changed, to reach the same state |
| Hedging | The cases of the shard plan moved to `chunkfetch`, and name the expected sources. The hedge budget was removed with its test, so no test bounds the hedges of a node as a whole |
| Relayed shards, and peers of release 0.1.0 | Deleted with their mechanisms. Release 0.2.0 never calls the relay |
| `TestDedicatedPolicyCoalescesOnlyWhereThatIsHarmless` | New in this release, and since loosened with its policy: beside a blocking disk, a node tries to coalesce in a third of its samples, against 1.5%. Each try ends after 20 ms without a sleep. It is no fault test |
| Mutants | None was removed. Three follow their guards to new text |

## Defects

- **A deleted video could stay in a cache for an hour.** A rebuild that started just after the purge was retained, and its unread chunks
  moved to the cache without a check. `TestReadAheadThatStartsAfterThePurgeIsNotCached` found 14 of 18 chunks there.
- **A volume that joined late never received a map.** After the other volumes failed, the node stayed on its epoch, while its capacity disk kept it
  from being marked down. `TestLateVolumeKeepsTheMapAfterTheOthersFail` reproduces it on real processes.
- **A gateway kept its own fragment of a video that it had deleted,** unless an announcement overtook the acknowledgements. Repair removed it, but idle rounds
  are now minutes apart, which exceeds a short `delete.erase_within`. `TestGatewayDeletesItsOwnFragmentWithoutRepair` covers it.
- **Two unready targets made a slow upload fail,** because an answer of "not ready" after 2.8 s ended the attempts of every candidate.
  `TestUnreadyTargetsOfSlowUploadAreReplaced` covers it.

All four are fixed. Reading found no defect in partial sums, the expiry of tombstones, confirmed copies, buffer ownership, the wire encoder, redrawn
uploads or the stored formats. To expire one tombstone, a holder lists its whole bucket. That cost was not measured on a full node.

## With the minimum format version

The author of [that change](minimum-format-version.md) wrote this section. Each deleted test had a subject that is deleted too.

| Deleted subject | Deleted tests |
| --- | --- |
| Refusals and plans below version 3 | `TestNewFormatsNeedAFinalizedUpgrade`, `TestGrowthBeforeFinalizationNeedsNoNewFormat`, `TestPromoteAndDemoteWaitForFinalization`, `TestCatchUpSendsNoSketchBeforeUpgradeIsFinalized`, `TestPromotionCountsNoThirdCandidateDuringAnUpgrade`, `TestHandoffCountsNoThirdCandidateDuringAnUpgrade`; one case each of `TestWidthRefusals` and `TestInvalidSettingsAreRejected`, and two of `TestFenceFollowsThePeersAnswers` |
| Known failures below version 3 | `TestNodesThatGetGroupsBeforeFinalizationAreRegistered`, `TestUnstartedNodeBlocksNoDeleteBeforeFinalization`, `TestUnstartedNodeBlocksNoReadBeforeFinalization`, `TestDeleteSucceedsWithoutFreeBytesBeforeFinalization` |
| Unverified summaries of 0.3.0 and 0.4.0 | `TestUnverifiedAnswerDoesNotCountTowardListing`, `TestVideoQuorumExcludesReplacedLegacyNodes`, `TestVideoQuorumExcludesUnverifiedRebuildOfFailedVolume`; the unverified cases of `TestVerdictsAreNeverSaferThanUnreachableRecords` and `TestVideoQuorumKeepsProvableVerdicts` |
| Removals that 0.3.0 forwards | `TestUncheckedRemovalIsRefused`, `TestRemovalOfNodeWithoutSlotsNeedsNoCheck` |
| The pin protocol of 0.4.0 | `TestReleaseReportsPinThatVotesOmit`, `TestRegionalDemotionIsStoredBeforeItsAnswer` |
| The search of every node for an upload | `TestRepeatedUploadCheckAsksOneNode`, `TestUploadSearchesHaveALimitedRate` |
| Fallbacks for responses and methods that 0.4.0 lacks | `TestUnmarkedResponseIsStaleAfterAnyGap`; the old release's half of `TestLookupCountsOnlySyncedCandidates`, with its failed seed, and of the three tests in `device_verification_test.go` |
| The warning about policies of 0.5.0 | `TestConditionWithAChangedResultIsLogged` |

| Changed test | Change |
| --- | --- |
| `TestRollingUpgradeAndRollback` | It upgrades from 0.6.0, and no longer from 0.4.0 and 0.5.0 |
| `TestDataOfEveryReleaseOpens`, `TestStoredClustersStayReadable` | They add 0.6.0, the only target of a rollback, and verify every video on the devices |
| `TestS3DataOfEarlierReleasesOpens` | It replaces `TestS3ExportOfPreviousReleaseIsRestoredAndUpdated`, covers 0.5.0 and 0.6.0, and also opens their databases. Only the gateway of 0.6.0 runs beside new nodes |
| `TestMapOfFormatVersion1IsRaisedOnDecoding` | It replaces `TestFormatVersion1IsStable`, with the same bytes |
| `TestStoredRegionalPinReachesEveryCandidate`, `TestValuesOfStateFileReplaceOlderValueFiles` | They keep the migrations of `TestRegionalPinIsStoredForRollbackUntilFinalization` and `TestValuesSurviveUpgradesAndRollbacks`, without the rollbacks |
| `TestPromotionReplacesStoppedPrimary`, `TestStatusCoversReplacedNodesWithEmptyQueues` | They lost the old version and the unverified summaries, in their names too |
| The tests of a finalization in `rpc`, `controller`, `mapstore` and the simulation | They raise version 3 to 4 |
| The growth in two steps, in `placement` and the simulation | They build the unmarked nodes of a stored map without a plan at version 2 |

## With the identity of disks, and joining

The author of [those](disk-identity.md) [changes](joining.md) wrote this section.

| Test | Change |
| --- | --- |
| `TestFormerProcessAcknowledgesNoWriteOfAnotherOutdatedRegion` | The expected failure is replaced by `TestFormerProcessCountsTowardNoQuorum`, with two processes |
| `TestUndialableNodeServesItsReplicasAfterAGap`, `TestListingSucceedsWithinFaultBudgetBeforeNodesOfNewGroupsStart` | They were expected failures, and now pass |
| The simulation's tests of refused, undialable and returning processes, `TestReplacedNodesOfNewGroupDoNotPassForNew`, and `localstore`'s `openStore` | They run at format version 3, where their subject still applies |
| The simulation's tests of new groups on unstarted nodes | They build the map that release 0.6.0 plans |
| `TestChangesMoveLittleAndEndBalanced` | **Looser** for a removal and an addition in one change, which now move twice as many slots. Each half keeps the bound |
| `TestNodesThatStartInSequenceShareExistingVideos` | Now `TestAddedNodesShareExistingVideos`, with the same bounds. Nodes that bring groups join together in it |
| `TestNodesThatGetGroupsInALaterChangeAreRegistered`, the guard "empty disks claim nothing before it" | Deleted with their subjects |
| The other tests of withheld moves in `placement` | Rewritten for joining |
| `TestCopiedDirectories` | It starts the controllers, because a copy needs a commit |
| `TestCandidateThatIsReplacedDuringARoundDoesNotCount` | It stops the controllers, because their commit hid the guard |
| `TestNodeThatOtherRegionsCannotDialServesReadsAndFailsRegionsCheck` | Now `...RemainsAGateway`, because the node is no longer refused |
| `TestNodeThatWasReplacedUnderItsAddressStopsServing` | The former process stays at `503` instead of exiting |
| `TestMonitoringMatchesRunningCluster`, `TestClusterCommandPlansThenApplies` | The epoch is a node's instead of 1, and an added node is `joining` |

## Repair at the speed of the disks

| Changed test | Change |
| --- | --- |
| `TestPageIsBounded`, and the other tests of `repair/backlog_test.go` | A page now has 32 buckets unless it reaches `maxPageRecordCount`, so a bucket that fills a page has that many records. Two cases check the new bounds |
| `TestBadSectorCostsOnlyItsRecords` | It has a further case, the scrub of a segment |

## A former process that regains its address

`TestNodeThatWasReplacedUnderItsAddressStopsServing` failed once, because the former process exited with `start it with --replace` where the test expected a `503` with those words.
The product has both outcomes by design, and neither serves a byte: the process refuses if it first gets a map with the replacement's disks, and exits if it first finds itself at the address.
The test now accepts the exit too, if the log has that reason. It took that branch in 2 of 59 runs. [An independent check](independent-check-of-late-changes.md#changed-tests) has made it stricter.
