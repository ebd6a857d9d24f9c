# Blocks, and deletes that can be undone

This entry has the protocol, its models and its checks. Two others say [how the register is stored and served](visibility-store.md), and [how reads follow it](hidden-reads.md).
[The manual](../docs/blocking.md) has the requests.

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

Each candidate stores a promised ballot, an accepted ballot, and the accepted value: `IsBlocked`, `DeletedAt`, `RetainedUntil`, `IsExpired`, and the ballot of the last request on each field. Every request has the same two phases.

1. **Prepare.** A candidate votes if the ballot is *higher* than its promise. It fsyncs the new promise, and returns its record and its clock. The votes must be a durable set.
2. **Accept.** The coordinator changes the value with the highest accepted ballot, and sends it even if nothing has changed. A candidate votes if the ballot is at least its promise. The votes must be a durable set.

| Request | Change | Answer |
| --- | --- | --- |
| Block, unblock | Sets `IsBlocked` | `204` |
| Delete with a retention | Sets both times, unless they are set | `204` |
| Restore | Clears both times. It reads no clock, so it succeeds until an expiry has won | `204` |
| Expiry | Sets `IsExpired`, if the value that its own prepare returned is due | It then writes an ordinary tombstone |
| Any of these, on an expired value | None. It completes the accept, and writes the tombstone | `410`, or `204` for a delete |
| Purge | A delete without a retention. A candidate with a tombstone never votes | `204` |

Any two durable sets of nine candidates intersect (`TestRealQuorumsIntersectAsInTheModel`). So at most one request gets a ballot, and a ballot is one integer without a node's name.
Its first value is the coordinator's clock, and a refusal returns the promise to exceed. Clocks therefore affect only the number of attempts, and *when* a deletion is due.

Records merge by taking the higher promise and the higher accepted ballot. Any candidate may merge any proposed value at any time, but that is no vote.
So a request that its coordinator has failed may still take effect, but not after a later one was acknowledged.
A request that only its client has given up needs [a precondition](#faults-from-an-independent-check) for that.

## Reads

| Option | Result |
| --- | --- |
| Every node keeps all hidden IDs | Its memory grows with the cluster's deletes times the retention. Not modelled |
| Holders refuse a hidden video | Every read of repair, demotion and handoff needs an exception, and one `ErrDeleted` becomes a tombstone (`HolderAnswersNoDeletion`) |
| Announce the block as a deletion | Its holders erase the video (`AnnouncementIsNoDeletion`) |
| **Holders always send bytes, and only the gateway refuses** | Chosen. No background protocol changes |

Hidden records travel in the log of deletions, keyed by ID *and ballot*. A candidate with one marks its responses as stale, which forces a lookup.
A gateway refuses only on a lookup that it sent within 4 s, so the end of a hiding needs no announcement.

**A limit beyond those of deleted videos.** A tombstone erases the fragments, and a record does not. So a hidden video can be served from stale data if no candidate with the record answers,
in an isolated region or after a loss beyond the fault budget.

## The models

| Package | Models | States | Guards | CPU time |
| --- | --- | --- | --- | --- |
| `spec/deletion/register` | 16, with up to three requests, or two and a fault; one of a loss beyond the budget | 3.8 million in the 16 | 30 | 41 s |
| `spec/deletion/hiding` | One request with every fault; three without disconnections | 84,340; 62,248 | 19 | 1 s |

The times are single runs on a busy machine. [The README](../spec/README.md#blocking-and-retention) has the commands and the assumptions.
The first register models had 16 million states. Distinct ballots for three requests, and sorting the candidates, removed nine tenths.
Three models with preconditions have only two candidates by default. With three, under `-large`, they have 10.6 million states, and one run found no violation.
The other large models, of 18.7 and 3.9 million states, found none before the preconditions were added, and were not run again.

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

### Faults from an independent check

[That check](independent-check-of-resumable-uploads.md#the-design-of-blocking) found no two winners within the model, and these faults in its assumptions.

| Fault | Remedy | Modelled |
| --- | --- | --- |
| A request waits in a paused node's socket while its client repeats it elsewhere. It then undoes a later one | A precondition: the client sends a ballot that it has read, and the request is refused if a later one has given its field the opposite value. A request without one stays exposed | Yes |
| A coordinator that pauses in a phase counts a vote that was lost meanwhile | Check the 4 s after the last vote of each phase, on a clock that includes suspends | Yes |
| After a loss beyond the budget, a lost restore lets an older deletion erase the video | A round without a read quorum suspends the expiry of each deleted video of the group for one retention | Yes |
| Of 3+3 voters, one slow region decides the median | `DeletedAt` is the latest of the regions' medians | No, simulated |
| The `export` of release 0.6.0 records any `410` as a tombstone, and its import then purges a restored video | Leave retained videos out of the default listing, and answer their verification and confirmation with `409`. A delete between the listing and the download remains, so `delete.retention` needs this release's `export` | No |

**Two of the remedies were too weak as first written.** Working them out for the model showed that before the product had them, and the model has a counterexample for each part.

| First remedy | Guard that it lacked | Steps | What happened |
| --- | --- | --- | --- |
| Deletes and unblocks have a precondition | `RestoreHasPrecondition` | 13 | A late restore undoes an acknowledged delete, and the video is served for good. All four requests need it |
| Refuse after a later *change* of the field | `UnchangedFieldGetsBallot` | 13 | The later request finds its own value, changes nothing, and so stops no late one. Every `204` must set the field's ballot |
| | `SupersededFieldGetsBallot` | 18 | The same for a request that is answered `204` despite its precondition, because its own first copy may have won |
| The client reads the ballot | `PreconditionIsAcceptedBallot` | 15 | A promise on one candidate can exceed the ballots of later requests. An accepted ballot cannot, because a durable set has promised it |
| The node whose round had no quorum suspends expiries | `PrepareReturnsSuspension` | 16 | The survivor with the old deletion coordinates the expiry, and its own rounds had a quorum |
| | `PullCopiesSuspension` | 17 | The second replacement gets a read quorum through the first, and forms a durable set with the survivor |

So the suspension is a field of the record beside the promise, and pulls, disks and prepares carry it.

## The checks

They were written from the models and the interface, and the directed scenarios after reading the product, whose authors wrote none of them.

**One judge for both histories.** `tools/checker/visibilityhistory` derives the states that a video may have from its clients' requests. A request may take effect at any time after its start,
until an opposite one that began after its end is acknowledged. The history checker and the simulation's oracle both use it.

| Check | What it does |
| --- | --- |
| The oracle | Only a delete that no acknowledged restore has undone erases a video, and not early unless the clocks of several regions are wrong. Connected gateways follow a request within 5 s. Once faults end, every due video gets a tombstone, and all candidates have the same value |
| `TestSeeds` | Three in seven seeds send 24 requests with retentions below 12 s. Two thirds of those have clock offsets of up to 40 s. Some requests run late, and some have a phase failed or delayed on half of the nodes. The clients have their own generator, so each seed has kept its other faults |
| Directed scenarios | They restrict each coordinator's votes to chosen slots, such as two durable sets that share one candidate. `TestFaultAtEveryStep` also injects three faults at each of the 108 steps of a restore beside an expiry |
| `mutate` | 50 mutants, named after the models' guards where those have one. Each failed its scenario with each of 10 seeds |
| `coralreel check` | 4% of its requests change a video's visibility. The rules `resurrected` and `not_found` cover hidden videos, and `two_winners` is new |

### Results

**No check has found a fault in the product.** All but the last row are simulations.

| Run | Result |
| --- | --- |
| The 86 default seeds with these requests, and 516 new ones | No violation |
| The directed scenarios with 37 new seeds each | No violation |
| 10,000 deletes on 30 nodes, half of them of cold videos. A region and two more machines are destroyed, and the region never returns (`-restored-videos 10000`, once) | Every video was refused after the loss, then restored, and read exactly under its old ID |
| The same with 300 videos, as in CI | 136 restores were refused until the two machines were marked down after 20 s, and had succeeded 2.3 s later |
| `TestHistoryUnderRandomFaults` on 15 processes with a retention of 20 s, twice | No violation. The first run had 525 acknowledged changes, and 286 that found their video purged |

### What the checks miss

- Three guards of the models have no mutant, because removing one line leaves another that has the same effect: `FailedRequestStops`, `HidingCancelsFetch` and `HidingRemovesEvidence`. That was run only for the second.
  `HidingVoidsLookup` has none either, because it needs an overflow of the gateway's table during a lookup.
- Some counterexamples are staged only up to their first wrong step, such as a counted vote or a missing record, and not up to two winners: the quorums of both phases, `PurgeCountsOnlySynced`, `PullCopiesPromise`,
  `VoteChecksGroupVersion`, both timeouts, and the gateway's table, log and history.
- In random runs, a read during a disconnection or within 5 s of one may show any earlier state. Only directed scenarios, and the reads after the loss of a region, require more.
- The oracle does not decode the value files. It checks a record's durability through reads after the loss of a region plus two machines, and after a restart of the survivors.

Five of the first 48 mutants passed their scenario. One was wrong itself, and one had a second line of defense. The others showed that the scenario did not stage what it claimed:
a refused accept was still in flight when its fault ended, the order of two refusals decided a ballot, and a gateway did not serve the record that it had wrongly replaced, probably because a pull repeated the announcement.

## Deletes during a region's outage

With a region down, a durable set needs all six remaining candidates. That refused 14% of the deletes with 2% of the other machines down, and it applies to every request above.
After the loss of a region plus two machines, about half of the groups of a 30-node cluster can take no restore until their slots have moved. No expiry succeeds there either, but one may win the race afterwards.
So the retention must be much longer than `repair.delay`.

These figures are calculated, for independent failures:

| Holders of tombstones per region | Refused at 1% down | At 2% | Write quorum | Read quorum | Writes after a region plus two machines |
| --- | --- | --- | --- | --- | --- |
| 3, as built | 5.9% | 11.4% | Any durable set | 4 | Only if neither is a candidate |
| 4 | 0.12% | 0.47% | 3 in each of two regions | 2 in each of two regions | Unless both are holders in one region |
| 5 | 0.002% | 0.016% | The same | 3 in each of two regions | Always |

Four meet the target of 1%. **The write quorum can then no longer be any durable set**, because two sets of 2+2+1 among 4+4+4 can be disjoint, and the register would have two winners.
It would take:

- A set of tombstone slots apart from `GetCandidateSlots`, in deletes, lookups, rounds, handoffs, audits, listings and the expiry of tombstones. Groups of width 3 keep three.
- A flag per group in the map, set by the controllers once every tombstone is on three of four holders in two regions. Until then, reads need both the old and the new quorum, and writes the old one.
- A third more tombstones and pulls.

That changes the catching up of every group, so it needs a model and a release of its own. It is not built.
