# Lookups fail closed, and caches are revalidated

## The problem

Release 0.4.0 had two reactions to a deletion that a node may have missed, and each earlier fix had added another detector in front of them.

- **It emptied its cache.** Under overload, audits took busy nodes for lost ones and emptied every cache, which made the overload worse.
- **It asked about the video, and went on without an answer.** A deleted video was served if the lookup took over 1 s, if 64 others ran, after 2 minutes, after a second cut, or if the holder had been paused.

One rule replaces both: a node that may have missed a deletion serves a video only on newer evidence. [The architecture](../docs/architecture.md#missed-deletions) has its six parts.

## Designs

The first five were judged by models or by argument before any of this was built.

| Design | Verdict |
| --- | --- |
| Serve leases of 60 s | About 700 lines fewer, but 11 tests that pass at 5 s need 61 s, and a region plus three machines stops cached videos |
| Serve leases of 5 s | Twelve times the rounds, and a full link stops hot reads |
| One interval of completeness per node, with a time on each chunk | Its model serves deleted videos, because lagging nodes confirm each other |
| Tombstones on all 27 holders | Old state stays undecidable, and a hot read would need 16 holders |
| Fail closed after each restart | Breaks the first promise |
| Stale marks, and lookups in a read quorum | Chosen |

| Detail | Chosen | Instead of |
| --- | --- | --- |
| The mark | A generation in each cache entry and each fetch. A gap increments one counter, and a hit compares with one atomic value, which is also how a late or an isolated gateway changes every hit | A scan of the cache and of the running fetches at each gap |
| Data that arrives stale after the video's lookup | The lookup also covers it, for one to two minutes, until the next gap or the deletion. `spec/deletion` has that state, and counterexamples without either end | A lookup per range, which is one more round trip for each MiB of a view, and for each read without a cache |
| Stale caches beyond the fault budget | The gateway probes the holders' disks, and may then serve any verified copy for 4 s | A second mark that tells a holder's record from a resolver's or parent's cache |
| A response of 0.4.0, which has no mark | Stale in every process that has had a gap | Current. An upgraded gateway would then serve what 0.4.0 had looked up |
| A candidate of 0.4.0 | `Summarize`, `Inspect` and `Summarize` again, after the new call has failed: four round trips | `Inspect` alone, in which a replaced disk counts |
| Isolation | No ping is answered, and no byte has come from another region for 1.5 s | Pings alone, which a full link delays by more than their 280 ms |

## The backlog

Failing closed made the link matter. Nine processes shared two or four cores of a busy machine, with an 80 ms round trip. One region was cut off during the deletes, and healed behind limited links.
Twelve clients then read through it for 40 s in a closed loop, and one uploaded. The counts are of requests that began over 5 s after the heal, and each row is one run:

| Deletes, link | Version | Deleted videos served | Reads of kept videos: served, `503` | Last of them over 50 ms | Uploads: stored, failed |
| --- | --- | --- | --- | --- | --- |
| 8,000, 2 Mbit/s | 0.4.0 | 0 of 3,981 | 3,613, 0 | 29 s | 11, 1 |
| | Lookups alone (5ddc149) | 0 of 5,147 | 1,232, 16 | 37 s | 23, 2 |
| | | 0 of 4,405 | 537, 12 | 39 s | 5, 2 |
| | With the backlog left to pulls | 0 of 8,125 | 3,627, 0 | 19 s | 57, 0 |
| | | 0 of 8,676 | 3,580, 0 | 18 s | 55, 0 |
| 40,000, 20 Mbit/s, the region paused instead | 0.4.0 | 170 of 8,729, until 14 s | 4,370, 0 | 4 s | 36, 0 |
| | With the backlog left to pulls | 0 of 8,971 | 3,313, 0 | 17 s | 56, 0 |
| 40,000, 20 Mbit/s | Lookups alone | 0 of 7,710 | 1,705, 1 | 30 s | 31, 0 |
| | With the backlog left to pulls | 0 of 8,837 | 3,370, 0 | 16 s | 56, 0 |

Each node's six remote senders announced the whole backlog, and its region echoed it. Each of those announcements also reported the gap again, and so voided the lookups in progress: 8 gaps per node, against 2 now, with that of the start.
A neighbor in another region now gets only the last 256 deletions of a backlog. Pulls still carry an echo, because a log records when a deletion arrived and not when it happened.

## Audits

A node that has not answered a call is *busy* if it answers pings, or has sent any bytes within 1.8 s. A busy predecessor starts no audit, and a busy candidate prevents a verdict without ending the audit.
So a congestion neither causes a marker nor spends the calls that a real loss needs afterwards. Nodes that hang for longer can still spend them.
The audit then runs anyway once the predecessor has restarted or has been silent for 10 s, so that caches are up to 15 s late instead of an hour.
A late audit can still add up separate faults. That now costs one lookup per video that is read.

## Wrong guesses

An independent test showed both exceptions of the sixth rule to be wrong as first written (90154fb).

- "An isolated gateway serves" brought deleted videos back. A chunk that went stale in a gap stays cached until it is read, so a later cut served it, although every local holder had the tombstone.
  The first model exempted every isolated gateway. It now has that counterexample, and an isolated gateway asks its own region's candidates, once per video and cut.
  At first that lookup lasted for the cut even if no candidate had answered it. One that lacks an answer now expires after 4 s (`TestUnansweredRegionalLookupExpiresDuringIsolation`).
- "The unreachable candidates exceed the budget" stopped every read when one machine of a lost region plus three returned with an empty disk. It was reachable, but could never become synced. An unsynced candidate now counts as lost.
  The model has no single candidates, so `TestQuorumReadAgreesWithTheDurabilityRule` checks that.

The other errors were in the code.

- The call to a fan-out parent lacked its generation, whose zero value is stale. Every read through a tree waited for a lookup, and my test of inherited marks passed for that reason.
- I took a tombstone round for a read quorum. A new seed of `TestLookupCountsOnlySyncedCandidates` served a deleted video: candidates reported themselves synced, were replaced, and then listed no tombstone.
  Release 0.4.0 has the same fault after a restart. A candidate now counts only if its listing equals its summary or is longer.
- I removed the rule that made a late pull a gap, and `TestLatePullIsNoGap` still found one. The start of the source's log was computed from the time of the response's arrival.
- My first lookup asked both holders of a moving slot at once. A handoff between the two answers could hide the tombstone, so the previous holder is now asked first. That was found by reading.
- I expected the mutant without the check for short logs to serve a deleted video. Its node never caught up, became late, and looked the video up. The mutant now lets a short log confirm.
- The simulation's pause stopped no timer, so no node could notice its own pause there. `clock.Clock` now lets it stop the one loop that does.

**Tests.** `deletion_stale_test.go`, `deletion_quorum_test.go` and `deletion_lookup_test.go` in `simulation`, the mutants of `deletionguards.go`, and `spec/deletion`.
