# Checking the promises on real processes

The simulation and the model check the protocols. They leave out sockets, the disk store, etcd and the
commands, and they share their assumptions with the code. So `coralreel check` and `test/e2e` use only
HTTP, commands and files, and were written from the documented promises.

All figures are from local clusters of 30 nodes, regions 80 ms apart, pinned to 8 to 10 cores of a 32-core
AMD EPYC guest. Other work shared those cores and the disk, at load averages of 70 to 410. Byte counts
hardly depend on that; latencies and rates do, and are pessimistic.

The runs below were made before release 0.1.0, on its read and upload paths.

## The checker's design

| Question | Choice | Why |
| --- | --- | --- |
| A linearizability checker, or rules? | Rules | A video is written once and deleted once, and a delete may lag by 5 s, so there is no order to search for. |
| Is `503` during a fault a violation? | Only in an audit, which retries for 30 s | Shedding and isolated nodes may answer `503`. Without audits, a cluster that refused everything during faults would pass. |
| When is the budget whole again? | At `degraded_videos` 0, with all nodes and controllers answering | It is what an operator sees, so a wrong 0 would show up as a loss. Slots may still be moving. |

## 30 minutes of random faults

`coralreel check --seed 2 --duration 30m` at `0a8d282`, with `heat.half_life=5s`, `repair.delay=8s` and
`scrub.interval=5m`, on a library of 24,000 videos. It ran once.

| | |
| --- | --- |
| Faults | 38 rounds: 29 kills, 27 wipes, 25 pauses and 50 cuts |
| Requests | 308,241, with 14,868 acknowledged uploads, 2,297 deletes and 11.1 GB compared |
| Lost videos, wrong bytes, `404`, resurrections | 0. `bench verify` then read all 24,000 library videos |
| Return to `degraded_videos` 0 | After every round; 73 s at most |
| **Violations** | **2**, both audits that could not list the library |

1. At minute 18 the whole machine stalled for over four minutes; a 1.5 s sleep of the checker took three.
   Listings timed out. The stall also ended `coralreel bench`, so the standard mix (1,000 reads/s) ran for only the first half.
2. At minute 20 a region was isolated and one node dead, and listings failed for 40 s on one group, with 6 of 9
   candidates missing. Two wiped nodes had just returned, so slots were probably moving back to them; the logs were not kept.
   A moving slot counted as missing even when both of its holders answered. `TestListDuringMovesWithRegionDown`
   reproduces the error. Listing now asks the previous holder first, and counts the slot if both answer.

A second run, `--seed 4 --duration 5m` at `538007f` with the standard mix throughout, had no violation in 30,262 requests and 6 rounds.
It precedes the fix of listing.
A third, `--seed 5 --duration 200s` at `757adec` with the mix at 1,000 reads/s, had no violation in 44,886 requests and 8 repairs.

The 30 minutes were repeated at `da36def` with the same seed and settings, and the mix at 1,000 reads/s throughout. There was **no
violation** in 374,485 requests, with 32 kills, 35 wipes, 27 pauses and 52 cuts; 18,618 uploads were acknowledged and 14.1 GB
compared. `degraded_videos` returned to 0 after all 45 rounds, within 74 s. `bench verify` then read all 15,500 library videos;
its first pass, with 2,000 reads in flight, had 40% shed. A queue of 64 rebuilds under congestion instead of 16
was tried once for that, and not kept: in a flood of 10,000 cold reads a second, about four times that run's capacity, hot p99 was
51 ms and only 1,550 a second were served.

A run of 9 minutes with `--seed 4` at `253a443`, which changed how rebuilds treat suspect holders, found no violation.
The latest full run is `--seed 3 --duration 30m` at `264e423`, after batched uploads, padding and the new index table. It had the same
settings, the data on disk and the mix at 1,000 reads/s throughout, and ran once. It precedes `fe3bc24` (empty lines before a request)
and `253a443` (a relay's plan for a rebuild).

| | |
| --- | --- |
| Faults | 46 rounds: 36 kills, 26 wipes, 35 pauses and 54 cuts |
| Requests | 369,278, with 17,769 acknowledged uploads, 2,713 acknowledged deletes and 13.5 GB compared |
| Tier moves | 19,726 demotions and 12,966 promotions; a lower bound, since restarts reset the counters |
| **Violations** | **0**. `bench verify` then read all 15,500 library videos |
| Return to `degraded_videos` 0 | After every round; 52 s at most |

The mix saw no wrong byte and no `404`. Of its hot reads 6.8% failed, and of its cold ones 12.9%, mostly with connection errors: its
clients stay in their region, also while that is dead. These faults exceed one machine, so the run does not check promise 4.

## Wipes under batched uploads

A gateway batches from 16 short uploads a second, a rate that the checker's workload stays below. So a separate client, which
shares no code with the repository and is not part of it, ran at `264e423` with the same settings and the data on disk. It sent 1,500
uploads a second through all 30 nodes, of 1 byte to 12 KB and one in 400 of up to 1.1 MB, and deleted 1%. Of consecutive
acknowledgements, 81% had the same group, so batches were active. After 8 to 11 s it wiped a region and two machines, and uploaded for
2 s more. It then read every video of all rounds through the survivors, with 192 reads in flight, before any node returned.

| Wiped | Acknowledged so far | Shed reads, repeated | Lost or wrong | Seconds to `degraded_videos` 0 |
| --- | --- | --- | --- | --- |
| west, east-3, east-7 | 14,488 | 0 | 0 | 12 |
| east, central-1, west-2 | 32,332 | 0 | 0 | 26 |
| central, west-0, west-5 | 49,477 | 22 | 0 | 52 |
| west, east-0, central-9 | 65,365 | 883 | 0 | 37 |
| east, central-4, central-5 | 84,111 | 684 | 0 | 81 |
| central, east-2, west-8 | 100,136 | 1,838 | 0 | 55 |

All 1,029 acknowledged deletes got `410` in every later pass, and the final listing had every other video. 405 uploads got `503`, all
during the wipes. Three reads ended short of their length, with correct bytes, and succeeded when repeated.

The simulation passed seeds 1,001 to 3,000 at `17f6b2f`. Seeds 5,001 to 6,000 passed with the rate threshold removed in a temporary
build, so that short uploads went through a collector at any rate.

## A region wiped during a demotion wave

`TestRegionWipedDuringBulkDemotion` wipes a region and two more machines, and reads every video from the rest.
The first version released a backlog and wiped after a number of demotions; the backlog was gone before the command
had started. A steady stream at 978 demotions/s was then hit between two scans, because all nodes scan together.
The test now kills at chosen offsets from a scan.

| Offset | Demotions/s | Not started | Encoded | Committed | Released | Lost |
| --- | --- | --- | --- | --- | --- | --- |
| Backlog | 534 | 0 | 0 | 507 | 3,493 | 0 |
| Backlog | 362 | 0 | 0 | 711 | 3,289 | 0 |
| Backlog | 601 | 0 | 0 | 0 | 4,000 | 0 |
| Any | 978 | 3,870 | 0 | 0 | 4,353 | 0 |
| Any | 257 | 1,864 | 723 | 0 | 3,348 | 0 |
| 50 ms | 70 | 537 | 55 | 129 | 2,487 | 0 |
| 130 ms | 137 | 958 | 135 | 170 | 3,674 | 0 |
| 210 ms | 406 | 1,745 | 180 | 210 | 3,268 | 0 |
| 290 ms | 147 | 674 | 25 | 148 | 5,259 | 0 |

Every step was hit, but no run both exceeded the target of 579 demotions/s and hit a step.

Scans have since become random, which made the offsets meaningless. Killing during a released backlog of 8,000 failed again: at
2,900 demotions/s the nodes finish it together, before the counter moves. The test now releases a backlog of 4,000, measures
the next 6 s while uploads continue, and kills among the later batches. It requires all four steps. Only uploads run beside the waves.

| Wiped | Demotions/s | Not started | Encoded | Committed | Released | Lost |
| --- | --- | --- | --- | --- | --- | --- |
| west, east-3, east-7 | 596 | 3,050 | 249 | 300 | 9,351 | 0 |
| central, east-1, west-2 | 826 | 3,502 | 155 | 60 | 9,243 | 0 |
| west, central-4, central-5 | 875 | 3,907 | 419 | 586 | 9,109 | 0 |
| central, west-0, west-1 | 889 | 4,094 | 34 | 193 | 9,640 | 0 |

That version took 245 s, and relied on chance: a node's batches are 2 to 4 s apart and encode for about 0.1 s, so 2 of the 4 wipes
of one run found no video between encoding and commit. Every node now also coordinates forced demotions without a gap, starting 25 ms
apart. All 14 wipes measured with those found all four steps; the rarest had 5 videos. The test therefore has two wipes instead of four, and takes
about 100 s on 8 shared cores. The region and both machines now die together, reads run throughout, and the second wipe rereads what the first interrupted.
Videos that were read are left out of the counts, because a replica that the policy keeps looks like an interrupted release.

It is still sampling, not control. Stopping a coordinator at a chosen step would make its machine unresponsive, and two such machines
prevent every demotion. The simulation is what crashes a coordinator at each exact step.

| Wiped | Demotions/s | Not started | Encoded | Committed | Released | Read beforehand | Lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| west, east-3, east-7 | 1,044 | 4,146 | 5 | 369 | 4,158 | 2,226 | 0 |
| central, east-1, west-2 | 569 | 2,858 | 150 | 356 | 3,266 | 1,646 | 0 |

## The busiest node killed or paused

`bench --rate 2000 --duration 25s --fault kill|pause` at `c040532`, on 23,500 small videos with `heat.half_life=5s`. Two clusters
shared 10 cores, at load averages of 50 to 96. The runs were too short for the mix's demotions. No read or upload failed.
Each cell has one p99 per run, in ms.

| Fault | Cache | Hot | Held videos | Hot, first 10 s, worst region | Held, first 10 s | Cold, worst region |
| --- | --- | --- | --- | --- | --- | --- |
| Kill | 256 MiB | 3.6, 5.1 | 4.5, 4.5 | 3.9, 7.2 | 3.5, 5.6 | Under 200 |
| Kill | 0 | 4.2, 6.0 | 4.2, 6.1 | 4.8, 6.8 | 4.8, 6.6 | Under 200 |
| Pause | 256 MiB | 3.6, 5.6 | 3.6, 5.1 | 4.8, 6.2 | 5.0, 4.6 | **266, 414** |
| Pause | 0 | 4.7, 6.4 | 4.9, 7.9 | 5.1, 6.8 | 6.8, 9.1 | **303, 279** |
| Pause, with the fix | 0 | 9.7, 13.2, 7.4 | 13.7, 14.5, 9.1 | 18.7, 17.2, 5.8 | 30.2, 23.0, 9.0 | 137, 164, 120 |

A pause broke the limit of 200 ms for cold reads. The local relay kept its 8 fragments until the ninth holder was unresponsive,
so every rebuild in the region stalled for the first 300 ms. It now answers once that holder is suspect (`573ce72`,
`TestColdReadDoesNotWaitForPausedHolder`: 430 to 480 simulated ms before, 255 after). Reads whose owner is the paused node still take 350 ms,
which is the cold p99 of the first 10 s. The later runs were not alternated with the earlier ones, and shared their cores with builds and tests.

## Cold reads with a region down

`bench --workload cold --region east --rate 500 --duration 5s` on 40,000 small videos without a cache; alternating runs; no read failed.
Bytes are cross-region bytes per byte served, background traffic included. The limits are 0.45, and 1.1 times the healthy figure.

| West is | p99, ms | Bytes | Busiest link |
| --- | --- | --- | --- |
| Healthy | 145, 168, 190 | 0.412, 0.429, 0.423 | 0.19 to 0.20 |
| Cut | 118, 96, 98 | 0.444, 0.444, 0.446 | 0.40, central to east |
| Killed | 164, 100, 160 | **0.546, 0.522, 0.519** | 0.45 |
| Healthy, after the fix | 125, 113, 207 | 0.415, 0.409, 0.416 | 0.20 to 0.21 |
| Killed, after the fix | 106, 106, 223 | 0.431, 0.435, 0.429 | 0.39 to 0.40 |

The excess was not reads. Every node probed every dead peer each 600 ms, and the proxy accepted the connection, so
each probe cost a ClientHello of 1.5 KB. A probe that a cell peer in another region rejects is now repeated after 4.8 s,
since a restarted peer dials first. Idle traffic fell from 3,186 to 919 bytes per second, survivor and dead peer.
The p99 follows the machine's load, not the region's state.

Those runs precede the rotating relay. These last 8 s, with no warm-up, and start right after the fault, on 20,000 videos. No read failed.

| West is | p99 at `c040532`, ms | Bytes | p99 with the fix, ms | Bytes |
| --- | --- | --- | --- | --- |
| Healthy | 100, 99 | 0.405, 0.413 | 102, 117 | 0.397, 0.389 |
| Killed | 118, 106 | 0.434, 0.425 | 112, 120 | 0.412, 0.420 |
| Cut | **778, 942** | 0.405, 0.403 | **348, 348** | 0.387, 0.400 |

After a cut, an owner hedged to the next relay of the same silent region, one after another. A hedge now goes to the region that
was asked least (`573ce72`, `TestColdReadFailsOverFromIsolatedRegion`). The reads that are sent before the cut is noticed still
pay one timeout, so a window that starts at a cut misses 1.25 times the healthy p99. Asking both regions every time would avoid that, and double the bytes.

## Refilling a wiped node

| Library | Load | Time | Repaired | Cross-region bytes per repaired byte | Hot p99 (worst 10 s window) |
| --- | --- | --- | --- | --- | --- |
| 43,000 small, no fault | 3,000 hot reads/s | | | | 25 ms (27) |
| 43,000 small | The same | 42.5 s | 36,526 records, 0.57 MB/s | 9.1 | 25 ms (34) |
| 43,000 small | The same | 48.1 s | 36,528 records, 0.50 MB/s | 9.2 | **81 ms (156)** |
| 150 real size | None | 32.6 s | 101 MB, 3.1 MB/s | 5.2, without the first moments | |
| 23,500 small, with pacing (`c040532`) | Mix, 2,000 reads/s | 43 s | 21,656 records, 0.29 MB/s | Not measured | 9.6 ms (17) |

No read failed. In the run that missed 50 ms, the generator itself was 57 ms late at p99, against 13 ms in the other.
`repair.bytes_per_second` sets the pace: it counts the whole video, and at least 64 KiB, for each fragment. So the
default of 64 MiB/s refills at most 1,024 records, or 4.5 MB of fragments, a second.
Pacing below client reads lowered the rate from about 800 records a second to 630, after a slow first 10 s. On a node whose
reads wait for a core, the pacer allows as little as one batch of 64 per 30 s; that case was not measured.

## Storage and traffic

| | Real size | Small |
| --- | --- | --- |
| Allocated bytes per cold byte | 1.812 once reclaimed (199 MB); 1.890 at 6 s after a bulk load of 1.2 GB | 2.57 (40,000 videos) |
| Cross-region bytes per uploaded byte | 2.007 | 2.06 |
| Cross-region bytes per demoted byte | 0.002 | At most 0.51, or 4 KB of messages per video; this includes a restart of all nodes |
| Cross-region bytes per cold byte served | 0.401; 1.204 for a burst through all 30 nodes | See above |

A small fragment has about 200 bytes of header, checksum and index for its 550 bytes, which explains most of the 2.57.

## The public interface

Scripts checked every documented status, header, field, metric and `dev` command on 30 nodes, with the default settings and with
short half-lives and no cache. Errors with a region cut or two paused took at most 3.5 s. Cold real-size videos took 1.815 bytes
per byte 1 s after their demotion. Two metrics were wrong:

| Metric | Fault | Fix |
| --- | --- | --- |
| `coralreel_demotions_total` | 1,215 for 1,000 videos, after a holder that had been down released its replicas | A lone replica whose region answered is a leftover, and is not counted: 1,000 |
| `coralreel_rebuilds_total` | 6 for one read of 20 MB, which inflated the share of reads that rebuild | Consecutive ranges count once |

| `heat.half_life` | An unwatched upload is cold after (24 uploads) | Promotion at 2 reads/s |
| --- | --- | --- |
| 1s | 3.2 to 6.8 s | 3.2 s |
| 2s | 5.2 to 13.7 s | 3.4 s |
| 10s | 23 to 39 s | 3.5 s |

Of 1,500 uploads at 10s, the last was cold 47 s after the load ended. The simulator does not model the spacing of demotion batches. Its largest error grew from 2.2% to 3.3% on `standard`, and from 9.0% to 10.8% on `flat`.

## The memory test's limit

`TestMemoryStaysBounded` allows 920 MiB beyond the cache; its first limit was 700. The figure follows from the documented budgets: 288 MiB
for reads, 132 for 200 uploads and 40 for 2,000 connections, doubled for the collector. So it is a justified bound, but a weak test. The budgets do not
peak together, the measured peaks are 467 to 620 MiB, and the code that lacked two of the budgets passed too, at 693.
Only the run with 8,000 readers tells them apart, and the constant does not scale with that flag.

The test now also measures the live heap and stacks, after two collections, once every client is stalled. The transfer budgets are
empty then, so the limit is 20 KiB per connection, 512 KiB per upload and a margin of 32 MiB. Both limits scale with the flags, and an
upload is 1.5 MiB instead of 0.75. Without a cache:

| Code | Live growth, MiB (limit 174) | Peak resident, MiB (limit 924) |
| --- | --- | --- |
| Unchanged, three runs | 87 to 158 | 523 to 760 |
| Planted: 64 KiB more per read | **212** | 773 |
| Planted: an upload keeps its chunks | **337** | **1,003** |

## Tests that failed by chance

| Test | Cause | Change |
| --- | --- | --- |
| `TestListDuringMovesWithRegionDown`, in 6 of 25 runs | `cluster drain` returns once the node that it chose has the new map. The test killed that node and the controllers, and asked east-0, which still had epoch 1. With the drain sent to west-0, 8 of 8 runs failed. | It waits for the map on east-0, and requires every planned move to be unfinished: 12 of 12 passed that way. `waitForRepair` requires one epoch on all nodes. |
| `TestNginxCachesVideosButNoErrors` and the demotion wave, once each | The shared disk stalled for many seconds, and nodes refused uploads, as they should. | CI keeps the clusters' data on `/dev/shm`. These tests kill processes, which never tested `fsync`. |
| `TestFailedNodeCostsNoRequest` | Without a warm-up, the generator subtracted a failover that preceded its first sample. | The generator counts it. |
| `TestMonitoringMatchesRunningCluster` | One collection counted running controllers as unreachable on an overloaded machine. | It polled, until [the status asked twice](bugs/status/late-controller-counted-unreachable.md). |
| `TestClusterScenarios`, in 2 of 4 runs | A product fault. After Raft's tick was slowed, a leader took up to 3 s to step down, but `recover` waited 2.5 s and then claimed a quorum. | The wait derives from the election timeout, and continues while a minority names a leader. Both a leader and a follower are tested as the survivor. |
| The wave and `TestThirtyNodes`, on 2 cores only | Verification was shed; repair of 20,000 videos took over 90 s; targets that dropped out of an upload kept its chunks for their 2 minutes. | With fewer than 8 cores, the wave repeats shed reads, and its 90 s for repair grow in proportion. The 90 s for space start once `coralreel_staged_uploads` is 0. |
| None; found by reading | A cluster's ports were reserved only during `dev up`, so another test could take those of stopped processes. | A test holds its reservation until it ends. |

The first changes for 2 cores were weaker than the tests that they replaced, and a separate review tightened them. Every wait for repair
had lost its bound, as long as one video was repaired per 90 s. Reclamation had 210 s even with no chunk staged. And shed reads were
repeated on any machine, although a fetch that times out has the same error. On `/dev/shm` the storage ratio omits a disk file system's own
blocks; outside CI the tests still use the disk.

The controller scenarios wait up to 90 s for each condition, so they check no latency. They do notice wrong behaviour. Each of these planted
faults failed its scenario: resuming an outdated log, ignoring a newer map on the nodes, ignoring a mass failure, never promoting a learner,
keeping a superseded generation, and never ending a move.

## Review of the tests changed since 0.1.0

A model that wrote none of the changes read the diff of every existing test that was changed or deleted.

| Test of 0.1.0 | Change | Verdict |
| --- | --- | --- |
| `TestQuorumUnderOldSlotListIsRejected` | Also fails `PullDeletions` | **Weaker**: it passed without its guard, because an announcement delivered the tombstone first. It now fails `Announce` too, as does the new `TestRestartedCandidatesLearnOfNewerMapFromTheirCell`. |
| `TestLimitOverflowsThenRefuses` | The capacity volume must be 25% full instead of 90% | **Weaker**: the reserve for demotion is intended, but the upper bound and the reported limits were no longer checked. Replicas plus that reserve must now be 90 to 100% of the limit. |
| `TestAdmissionQueuesBurstAndShedsFlood`, `TestConcurrencyLimitFollowsCongestion`, `TestSlowTailDoesNotDecreaseLimit` | Replaced by the window's tests | **Weaker**: nothing checked the immediate refusal of a full queue, its timeout, one decrease per congested round trip, or bursts of slow operations. Restored in `overload_test.go`. |
| `TestPacerSpacesBatchesOnlyWhileClientsRead` | `TestPacerSpacesBatchesByTheSchedulingDelay` | **A property is gone**: repair is now paced without any client, when other programs use the cores. The bulk demotion test missed its 90 s for the second repair at a load average above 110. Without the pacer it took 48 s, at about 100. One run each; not fixed. |
| `TestSlowAnswersSpaceRequestedRounds`, `TestOnlyCongestionDelaysTheNextRound` | `TestRequestedRoundsAreCoalesced` | The delay after slow summaries is gone. The replacement has 20 times the requests, and bounds the rounds on both sides. No test shows that a large congested cell does without the delay. |
| `TestPeriodicRoundsKeepAConstantCallRate` | An exact table | As strict. The interval no longer ends at 2 minutes. |
| The three tests of batched uploads | Deleted | Gateways no longer batch. `TestUploadOnFourReplicasIsRefused` covers the refusal, and `TestTargetServesGatewayOfPreviousRelease` an old gateway's batch. |
| `TestLargeColdReadUsesNoRelay`, `TestOnlySmallCellSharesALocalRelay` | Deleted; replaced | No read uses a relay. The handler for 0.1.0 has `TestRelayServesTheShardsOfItsRegion`. `TestColdReadFailsOverFromIsolatedRegion` is only renamed. |
| The padding tests | One deleted, two adapted | Nothing pads. The zeros of 0.1.0 are planted, and the torn commit has the same 50 images and assertions. |
| The wake-up tests | `platform/scheduling` | The bound on wake-ups is tighter (3 per interval instead of 8), and that on starvation looser (one in all). Accepted: it depends on the machine's speed. |
| The tests of delayed frames, shared timeouts and reservations | Deleted | Those mechanisms are gone. `TestLastReferenceCancelsTheFetchAndReleasesItsMemory` checks the single release. |
| `TestClassifySilence` and the other health tests, `TestReadErrorFailsVolumeAndDeletesNothing`, `TestFanOutTreeBoundsChildCountAndDepth` | Moved or renamed | As strict. |
| `TestSeeds`, `TestHistoryUnderRandomFaults`, `TestThirtyNodes`, the bulk demotion, the waits for space | More faults, larger videos, 45 s instead of 30, four wipes instead of two, no allowance for few cores or staged chunks | Stricter. The seeds draw other schedules than before. The simulation reports no scheduling delay, so it never runs the pacer. |
| `TestRotationUnderLoad` | The admin listener has the cluster's certificate | Its reload is checked under the new CA. A supplied admin certificate is no longer renewed in any process test. |

The reviewer changed one limit itself. The storage ratio of `TestThirtyNodes` was 1.8675 against 1.83, because start shards add 0.0505 to a video of
8.3 MB by design. The limit now adds exactly their bytes, which gives 1.8805.

Running the tests repeatedly, on 32 cores at load averages of 45 to 100, found these faults. No limit was changed for them.

| Failure | Cause | Fix |
| --- | --- | --- |
| `TestBackfillPassesVideosThatCannotBeRepaired`, 2 of 84 runs | A holder that had not answered the inspection counted as a possible source. So 1,687 blocked videos looked the most urgent, and their rebuilds failed for 9 s. | Only a holder that a breaker has skipped counts. Such a holder can still cause this order. |
| A controller exited with `a peer assigned memberID` | By reading: etcd asks for the members again, and a lagging peer can have begun to answer. | The join is retried. The server is stopped without having sent under the old ID. |
| `TestMemoryStaysBounded`, 987 and 993 MiB against 924 | A heap profile had 109 MB of encoded copies beside 140 MB of upload chunks. | One encoding serves all direct targets and replaces the chunk: 681 and 753 MiB. |
| `TestCrossRegionTraffic` on 2 busy cores, 6 of 12 runs | A remote read of 820 KB was hedged after 273 ms, of which a new connection's handshake probably took 160. | No hedge precedes the time of slow start: 0 of 20. One more round trip for all read-ahead also gave 0 of 20, but failed `TestStalledHolderCostsReadsLittle`; for local reads only, 12 of 20. |
| The bulk demotion's verification was shed, 3 of 3 runs | First blamed on the shared machine. A log showed one decrease of the rebuild limit from 16 MiB to 26 KB, because the burst's last operation ended in an empty window. | A decrease starts from at least half of the limit. |
| `TestCutHoldsBytesEndOfStreamAndResets`, once | By reading: the simulator passed on the reset of a failed dial during a cut. | It waits for the link. |
| None; found by reading | A fetch that spanned a purge of the cache was cached afterwards, although its video's deletion may have been missed. | `TestFetchThatSpansPurgeIsNotCached` |

After the fix of the backfill, the simulation's directed tests except `TestFaultAtEveryStep` passed 40 runs of 40.

## Also seen

- `coralreel_demotions_total` reached 41,611 for 40,000 videos that were all due after a restart. Probably two coordinators
  each count a video when one's release is delayed by more than the other's whole demotion. [Fixed later](bugs/tiering/demotions-counted-twice.md).
- `cluster grow --yes` failed ten times in a row while moves were ending, because each plan's epoch was outdated
  before it could be applied. `--yes` now applies a change at any epoch.
- A new cluster refused 454 uploads in its first 4 s. `coralreel_storage_sync_seconds` showed `fdatasync` calls of 1 to 4 s on the shared disk.
