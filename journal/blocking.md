# Blocks, and deletes that can be undone

The protocol is designed and model-checked. **The product does not have it yet**, and the last section is the plan.
An [independent check](independent-check-of-resumable-uploads.md#the-design-of-blocking) found six assumptions that the plan must still meet.

## Problem

A tombstone is the only way to stop serving a video, and it erases the bytes. So an application can neither hide a video during an appeal, nor undo a mistaken delete.
A video is **hidden** while it is blocked, or deleted with a retention. The requirements:

- The two causes are independent. A restore lifts no block, and a block delays no erasure.
- A restore and the end of retention, its **expiry**, never both win, at any clock offset. A purge outranks both.
- No node serves a hidden video, within the limits that hold for deleted ones. A cached read costs no more than before.
- A hidden video keeps its durability, so repair, demotion and moves continue.

## The record

| Option | Result |
| --- | --- |
| The rule of the [pins](replicated-pins.md): read a quorum, then write a higher version | Both win in 14 steps (`PrepareStoresPromise`). The expiry reads before the restore is durable, and neither sees the other |
| The expiry seals the deletion on a durable set, and a sealed candidate refuses restores | Rejected on paper. With 4 seals, 4 restores and a lost candidate, neither side can finish, and letting one override the other needs ballots |
| The controllers' etcd | The fault budget can destroy all three controllers. Not modelled |
| Consensus for the deletion, and the rule of the pins for the block | Two mechanisms. A failed unblock could also take effect after a later, acknowledged block. Not modelled |
| **One register for both fields, changed as in CASPaxos** | Chosen. It takes two round trips like a pin, and one more fsync |

Each candidate stores a promised ballot, an accepted ballot, and the accepted value: `IsBlocked`, `DeletedAt`, `RetainedUntil` and `IsExpired`. Every request has the same two phases.

1. **Prepare.** A candidate votes if the ballot is *higher* than its promise. It fsyncs the new promise, and returns its record and its clock. The votes must be a durable set.
2. **Accept.** The coordinator changes the value with the highest accepted ballot, and sends it even if nothing has changed. A candidate votes if the ballot is at least its promise. The votes must be a durable set.

| Request | Change | Answer |
| --- | --- | --- |
| Block, unblock | Sets `IsBlocked` | `204` |
| Delete with a retention | Sets both times, unless they are set | `204` |
| Restore | Clears both times. It reads no clock, so it succeeds until an expiry has won | `204` |
| Expiry | Sets `IsExpired`, if the value that its own prepare returned is due | It then writes an ordinary tombstone |
| Any of these, on an expired value | None. It completes the accept, and writes the tombstone | `410`, or `204` for a delete |
| Purge | Today's delete. A candidate with a tombstone never votes | `204` |

Any two durable sets of nine candidates intersect (`TestRealQuorumsIntersectAsInTheModel`). So at most one request gets a ballot, and a ballot is one integer without a node's name.
Its first value is the coordinator's clock, and a refusal returns the promise to exceed. Clocks therefore affect only the number of attempts, and *when* a deletion is due.

Records merge by taking the higher promise and the higher accepted ballot. Any candidate may merge any proposed value at any time, but that is no vote.
So a request that its coordinator has failed may still take effect, but not after a later one was acknowledged.
**That does not hold for a request that only its client has given up**, as [the independent check](#open-faults-from-an-independent-check) showed.

## Reads

| Option | Result |
| --- | --- |
| Every node keeps all hidden IDs | Its memory grows with the cluster's deletes times the retention. Not modelled |
| Holders refuse a hidden video | Every read of repair, demotion and handoff needs an exception, and one `ErrDeleted` becomes a tombstone (`HolderAnswersNoDeletion`) |
| Announce the block as a deletion | Its holders erase the video (`AnnouncementIsNoDeletion`) |
| **Holders always send bytes, a candidate adds its record, and only the gateway refuses** | Chosen. No background protocol changes |

- A gateway has a bounded table with the highest record that it has seen of a video, from announcements, histories, responses and lookups.
- The table keeps a video's entry while the log has its announcement.
- A new hidden record evicts the video from the cache, cancels its fetches, removes its evidence and voids its running lookup. So a cache hit needs no new check.
- A gateway refuses on a lookup that it sent within 4 s, and otherwise looks the video up again. So the end of a hiding needs no announcement, and takes at most 5 s.
  A hidden video that is still requested costs each gateway one lookup per 4 s.
- Hidden records travel in the log of deletions, keyed by ID *and ballot*. They share its cursors, gaps, markers and histories. A candidate stores those of its groups.
- Holders of fragments have no record. A chunk for which no candidate supplied a shard or a head is therefore marked stale, and needs a lookup.
- An isolated gateway takes the highest record of its region's candidates.

**A limit beyond those of deleted videos.** A tombstone erases the fragments, and a record does not. So a hidden video can be served from stale data if no candidate with the record answers,
in an isolated region or after a loss beyond the fault budget.

## The models

| Package | Models | States | Guards | CPU time |
| --- | --- | --- | --- | --- |
| `spec/deletion/register` | 10, with up to three requests, or two and a fault | 1.8 million in all | 20 | 16 s |
| `spec/deletion/hiding` | One request with every fault; three without disconnections | 110,911; 116,457 | 18 | 1 s |

The times are single runs on a busy machine. [The README](../spec/README.md#blocking-and-retention) has the commands and the assumptions.
The first register models had 16 million states. Distinct ballots for three requests, and sorting the candidates, removed nine tenths. `-large` searches them without those reductions, and three more:
18.7 million states, and 3.9 million for three requests of `hiding` with every fault. One run of each found no violation.

### Counterexamples to the first design

| Guard that it added | Steps | What happened |
| --- | --- | --- |
| `PurgeCountsOnlySynced` | 13 | A new holder that has not caught up acknowledges a purge under the new map. A restore under the old map then gets its votes from the previous holder and others without the tombstone, and answers `204`. Catching up fences the old map, so a purge must wait for it. Only the status is wrong: the video stays erased |
| `EvidenceOutranksHiding` | 11 | A record is announced before it is durable. The gateway's lookup then finds nothing, and its evidence later clears a stale chunk |
| `NewCandidateMergesLog` | 11 | A candidate is replaced after that early announcement, and catches up before the record is durable. The log does not announce a ballot twice, so the candidate never stores it |
| `TableKeepsLoggedRecord` | 8 | Found by the independent check. The gateway evicts an announced record, and fetches from a candidate that has not pulled it yet |

### Shortcuts that fail

| Shortcut | Guard | Both win, unless stated |
| --- | --- | --- |
| Prepare on a read quorum | `PrepareNeedsDurableSet` | Two read quorums need not intersect |
| Answer `204` at once if the video is not deleted | `UnchangedValueIsWritten` | A retried restore reads its own failed write on one candidate, which the expiry misses |
| Write the tombstone once all candidates have the expired value | `TombstoneNeedsOwnVotes` | They may have merged it after promising a restore's higher ballot |
| Trust the scan that found the deletion due | `ExpiryRechecksDeadline` | The video was restored and deleted again |
| Evict a record that hides nothing | `RecordIsNeverEvicted` | The other candidates' older deletion returns |
| Catch up on values only | `PullCopiesPromise` | The new holder breaks its predecessor's promise |
| Catch up at once after a lost record | `PullAfterLossAwaitsTimeout` | The group's version is unchanged, so a running request still counts the lost vote |
| Continue a request after its `503` | `FailedRequestStops` | An unblock that had failed lifts a later block |

### Open faults from an independent check

[That check](independent-check-of-resumable-uploads.md#the-design-of-blocking) found no two winners within the model, and these faults in its assumptions. **The remedies are not modelled**, and they amend the plan.

| Fault | Remedy |
| --- | --- |
| A delete or an unblock waits in a paused node's socket while its client repeats it elsewhere. It then undoes a later restore or block | The Go client reads the ballot, and sends it as a precondition of both. Refuse one if the prepare returns a later change of that field, which needs a ballot per field. A request without a precondition stays exposed, and the manual must say so. Model this first |
| The `export` of release 0.6.0 records any `410` as a tombstone, and its import then purges a restored video | Leave retained videos out of the default listing, and answer their verification and confirmation with `409`. A delete between the listing and the download remains, so `delete.retention` needs this release's `export` |
| A coordinator that pauses in a phase counts a vote that was lost meanwhile | Check the 4 s after the last vote of each phase, on a clock that includes suspends |
| Of 3+3 voters, one slow region decides the median | `DeletedAt` is the latest of the regions' medians |
| After a loss beyond the budget, a lost restore lets an older deletion erase the video | A round without a read quorum suspends the group's expiries for one retention |

## Deletes during a region's outage

With a region down, a durable set needs all six remaining candidates. That refused 14% of the deletes with 2% of the other machines down, and it applies to every request above.
After the loss of a region plus two machines, about half of the groups of a 30-node cluster can take no restore until their slots have moved. No expiry succeeds there either, but one may win the race afterwards.
So the retention must be much longer than `repair.delay`.

These figures are calculated, for independent failures:

| Holders of tombstones per region | Refused at 1% down | At 2% | Write quorum | Read quorum | Writes after a region plus two machines |
| --- | --- | --- | --- | --- | --- |
| 3, today | 5.9% | 11.4% | Any durable set | 4 | Only if neither is a candidate |
| 4 | 0.12% | 0.47% | 3 in each of two regions | 2 in each of two regions | Unless both are holders in one region |
| 5 | 0.002% | 0.016% | The same | 3 in each of two regions | Always |

Four meet the target of 1%. **The write quorum can then no longer be any durable set**, because two sets of 2+2+1 among 4+4+4 can be disjoint, and the register would have two winners.
It would take:

- A set of tombstone slots apart from `GetCandidateSlots`, in deletes, lookups, rounds, handoffs, audits, listings and the expiry of tombstones. Groups of width 3 keep three.
- A flag per group in the map, set by the controllers once every tombstone is on three of four holders in two regions. Until then, reads need both the old and the new quorum, and writes the old one.
- A third more tombstones and pulls.

That changes the catching up of every group, so it needs a model and a release of its own. It is not built.

## Plan

Paths are under `internal/`. Step 0 takes ten minutes, and both parts then proceed independently.

### 0. Shared types

- `core/visibility`: `Value`, `Record{PromisedBallot, AcceptedBallot, Value}`, `MergeRecords`, `ApplyOperation`, `CanPromise`, `CanAccept`, and a versioned encoding with the whole ID.
  `Value.GetError` returns `videoid.ErrBlocked` (`451`) or `videoid.ErrRetained` (`410`, which takes precedence). **Neither wraps `ErrDeleted`, and neither is a `wire.Status`.**
- `transport/wire`: the methods `PrepareVisibility`, `AcceptVisibility` and `PullVisibility`, all batched. Append an encoded list of records to `Announcement` and to the response of `PullDeletions`,
  an accepted record to `TombstoneAnswer` and beside each `Freshness`, and a digest to `Summary`. An absent record costs one byte.
- The interface between the parts: `GetRecord(id)`, `MergeAnnounced(records)`, and a callback `OnHidden(records)` for each newly stored hidden record.

### A. The register and the API

| File | Work |
| --- | --- |
| `datapath/visibility/{store,persist}.go` | A table by group, without eviction, saved like `pinstore/persist.go` in three values on every volume. Share that code. A full table refuses prepares for new videos with `503`, and never refuses a merge. Remove a record once every candidate has its tombstone |
| `datapath/visibility/vote.go` | Vote only after the fsync, `AcknowledgeWrites` and the check for a tombstone, in a group that is ready and synced. After a start or a lost value, also require a round that began 5 s later, which exceeds a request's timeout |
| `datapath/visibility/change.go` | Both phases on `quorumStep`, moved from `pinstore` to `transport/peer`, with `AreReplicasDurable`. Retry a refused ballot with jitter, within 4 s. Check the request's context between the phases, and its timeout after the last vote of each. Announce as `storeTombstone` does |
| `datapath/visibility/expiry.go` | Each second, the first responsive candidate expires its due records in batches, and the others follow 10 s apart. A deletion is due once clocks in two regions say so. `DeletedAt` is the latest of the regions' median clocks |
| `datapath/visibility/pull.go`, `repair/{sync,handoff}.go` | Pull beside `pullPins`, with the promises. A failed pull removes its source from the quorum. A previous holder keeps its records until the new one is synced |
| `datapath/deletion/deleter.go` | From format version 4, count only synced candidates. Refused uploads keep calling it directly |
| `api/gateway`, `control/settings` | `PUT` and `DELETE` of `/block`, `POST` of `/restore`, `?purge=true`, and `delete.retention`. The delete token permits all. S3 videos always purge. Refuse the requests and the setting until `AllowsFormat(4)`, but handle the messages under any map. Audit lines, metrics and OpenAPI |
| `api/admin`, `client`, `cmd/coralreel` | `GET /v1/videos?state=blocked` and `?deleted_since=`, merged from a read quorum's tables. `block`, `unblock`, `restore -` and `delete --purge` |

### B. The read path and the checks

| File | Work |
| --- | --- |
| `datapath/deletion/{log,feed,history,confirm}.go` | Entries of ID and ballot. `IsDeleted` and `Store` see only tombstones. Merge announced records on candidates, also those of the history and of the log when the node gains a candidate slot |
| `datapath/freshness` | The gateway's table, and the four effects of a new hidden record. `RecordLookup` refuses evidence below a hidden ballot that was known at the sending or since |
| `datapath/deletion/{quorum,lookup,relay}.go`, `localstore/lookup.go` | Merge the answers' records. Unlike a tombstone, a hidden record does not end a lookup before its quorum |
| `localstore/{read,loopread,heads}.go`, `datapath/{fetch,rebuild,read}` | Attach the record, and pass it on through resolvers. Mark a chunk without a candidate as stale. Refuse before the fetch and before the heat, also for manifests, private URLs and started views |
| `archive` | An export needs the bytes of blocked videos, so give the admin listener a read that ignores the record, for the admin token only. An import writes the block before the video. A retained video is no tombstone in an export |

**Simulation.** Add the requests to the clients of `TestSeeds`, with a retention of seconds and clock offsets beyond it. The oracle keeps checking a hidden video's durability, and gets three rules:
no tombstone follows an acknowledged restore without a later delete; reads follow the last acknowledged request after 5 s; and every due video gets a tombstone once faults end.
Add a directed scenario for each row of the two tables of counterexamples, and one that restores 10,000 videos after the loss of a region plus two machines.

**Mutation guards.** `simulation/mutate/visibilityguards.go` gets one for each guard of both models, under the same name.

**History checker.** `tools/checker` records the four requests. `resurrected` also covers hidden videos, and `not_found` a `451` or `410` more than 5 s after the request that ended the hiding.
A request that got `503` permits both values until the next acknowledged one on its field. One without an answer and without a precondition permits both for good. The new rule `two_winners` is a `410` from a restore, or a lost video, after an acknowledged restore without a later delete.
