# How reads follow a block or a retention

[The register](blocking.md) decides whether a video is **hidden**: blocked, or deleted with a retention. This entry is about the gateways, which must refuse it within 5 s.
Repair, demotion and moves still need its bytes, and a cache hit may cost no more than before.

## How a gateway learns of a record that is no longer announced

| Option | Result |
| --- | --- |
| A candidate sends its record beside each chunk, shard and head, and resolvers pass it on | The first plan, whose messages are in commit 5a8ce089. Every span, flight and retained rebuild would carry the record, and a resolver's cache has no room for one |
| **A candidate with a hidden record marks its response as stale** | Chosen. The mark already passes through flights, resolvers, fan-out trees and caches, and already forces a lookup |

The record beside a chunk saves nothing. The end of a hiding is not announced, so a gateway refuses only after a lookup of its own, and that lookup returns the record.
`spec/deletion/hiding` was run with the change before any code was written. It found no violation, and each of its 19 guards still had a counterexample.
Its two models fell from 110,911 and 116,457 states to 84,340 and 62,248.

## Who can say that a video is visible

Only candidates have records, so a rebuild needs one shard from a candidate. Its plan asks the region's first slots anyway, and heads are on primaries, so that normally costs nothing.

| Option | Result |
| --- | --- |
| The resolver checks whether a source holds a candidate slot | Rejected on paper. A node that has just moved to that slot goes on serving its fragments before it has pulled the records |
| The holder answers `FreshnessVisible` if it is the slot's current holder, and ready | **Failed** `TestRoutineEventsCauseNoLookup/drain` with 10 lookups, where none is allowed. During a move the previous holder serves the replicas |
| **The same, for the current or the previous holder, if it became ready in that role** | Chosen. Both pull the records and store the announced ones |

The value is a third one of an existing byte, so no message grows. Release 0.6.0 takes it for stale, so holders send it only from format version 4, and only then does a resolver require it.
A holder whose map is older than the resolver's therefore causes a lookup, and never a wrong answer.

## Why a cache hit has no new check

The cache has at most stale data of a video that its node knows to be hidden, and the node has no evidence for that video. The existing comparison of generations then makes the hit miss.

- A hidden record first enters the table and removes the evidence. It then purges the video's flights and chunks.
- A fetch that begins later finds the record, and its result is stale. It is not refused, because a promotion or a repair may be waiting for it.
- A stream whose fetch began earlier checks the table after the fetch, and before each further chunk.
- A lookup that clears stale marks checks the table afterwards, and purges again.

A miss takes the table's read lock up to four times at the gateway, and a holder looks up one record per video.

## The table

The table has the highest record that the node has seen of a video. An entry is **pinned** while the log of deletions or a history has a record of that video, or while its lookup runs.
Other entries last one to two minutes, and are at most 65,536.

A lookup is judged by the higher of its answer and that entry. If that is hidden, the lookup permits refusals for 4 s. Otherwise it is evidence.
The first model gave no evidence for an answer that was hidden but lower than the entry. A gateway that has seen an unblock would then neither serve nor refuse in a region whose candidates have missed it.
The model has no liveness property that would show this. A later block always has a higher ballot than any accepted value, so the rule loses none.

## Requests that send a viewer no bytes

| Request | Blocked | Retained | Why |
| --- | --- | --- | --- |
| `HEAD`, a conditional read, the manifest | `451` | `410` | They say that the video is readable |
| A play URL, a private URL, a `307` | Issued | Issued | They need no I/O, as for a deleted video. The read that follows is refused |
| `/verification`, `/confirmation` | `204` | `409` | The export of release 0.6.0 takes `410` for a tombstone |
| `/content` on the admin listener | `200` | `200` | An export must keep the video. A list token could read every blocked video, so only the admin token may |

## Limits

- The first refusal at each gateway waits for a lookup, which is one round trip between regions, and so do the reads that arrive during each renewal.
- A gateway that knows a hidden record and reaches no read quorum answers `503`, unless it is isolated or the loss exceeds the fault budget.
- The S3 gateway serves a cached chunk for 4 s after it asked a node, so a block takes up to 9 s there.
- Hidden records share the log's 65,536 entries with deletions, and a node that misses more than half of them has a gap.

## Cost of a read

`bench/mix.sh bin/coralreel small 132000` ran on one machine of 32 cores, on tmpfs, for 30 s after 30 s of warm-up. The two commits alternated, and no video was hidden.

| Commit | CPU µs per read | Cold p50, ms | Requests with `503` |
| --- | --- | --- | --- |
| e5dbb071, before | 56.6, 56.8, 55.3 | 128, 130, 125 | 7,137, 12,155, 5,452 |
| 2ad2720e, with blocks | 55.6, 52.4, 53.0 | 124, 119, 120 | None |

**The second commit also has fewer pings and other batches of shard reads**, so the runs show only that the sum costs no more, and not what these checks cost by themselves.
No run was long enough for a steady state. `TestCachedReadAllocatesNothing` still passes, and the code of a hit is unchanged.
