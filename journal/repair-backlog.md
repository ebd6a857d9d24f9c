# Ordering the repair backlog, and sharing rebuilds without waiting

## Problem
With 100,000 cold videos on 9 nodes, east-0 ran without its capacity disk and east-1 was replaced. On 0.1.0, east-1
stopped at 94,795 fragments and reported an empty queue, with 5,205 videos at risk. East-0 reported 16,413 of its
100,000 missing records. East-1's hot replicas arrived among the first 44,000 fragments.

Two mechanisms caused it. A round took the first 16,384 missing records and had no cursor, so records that could not be
repaired filled every round. And of a region's nodes that lacked a fragment, the hash elected one to rebuild for all, and the others
waited for it without a limit. A neighbor whose disk stalls also cost every batch the timeout of a minute.

## Ordering 34 million records
These options were reasoned; only the last was built.

| Option | Flaw |
| --- | --- |
| A cursor per group | No order within or across groups |
| Inspect everything and keep the worst 16,384 | Quadratic: 2,000 passes over 34 million records |
| A queue of IDs on disk | A new stored format, on a disk that may be the failed one |
| Best-first search over inventory buckets | Chosen |

The backlog has one entry per bucket whose digest differs: at most 128 per group, whatever the number of videos. Its key is a
lower bound of the margin, from the counts in all holders' summaries. A page lists and inspects the best buckets, repairs the records that are
no worse than the best bucket outside it, and returns the rest with their true margin. That limit is read again before each batch, so the same rule
lets a later loss overtake. A bucket costs one more inspection for each distinct margin in it.

The bound is wrong if a holder's leftover fragments of uncommitted videos hide its missing ones. That delays such records, and never drops them.

## Sharing a rebuild
| Option | Flaw |
| --- | --- |
| Elect one node, and take over after a timeout | In a backfill of days, a silent neighbor may be only busy with another group |
| No coordination | In a small backlog, every node rebuilds every video |
| The hash only orders the work | Chosen: each node starts with its own share, goes on to the others', and skips what has arrived |

A neighbor's write gets 5 s. A timeout opens that peer's circuit breaker for a minute, for inspections, listings and handoffs too.

## Measured
Nine local nodes of width 3 on tmpfs, 80 ms between regions, on a machine that other work loaded heavily. Single runs.

| Case | 0.1.0 | Now |
| --- | --- | --- |
| The case above: east-1 complete | Never | 91 s |
| Its hot replicas complete | 29 s | Within 5 s |
| East-0's reported queue, of 100,000 | 1,761 to 16,414 | 100,000 |
| A wiped region, 100,000 small videos | 51 s | 37 s |
| Records written for its 304,000 | 304,024 | 306,583 |
| One wiped node, 100 real-size videos, `repair.bytes_per_second=16MiB` | 6.1 MB/s | 16.3 MB/s |
| A wiped region, the same: one node's rate | 12.7 MB/s | 15.1 MB/s |
| Records written for its 312 | 312 | 324 |
| A wiped node beside a full, a dead and a stalled disk, the same | Not run | 18.6, 18.5 and 25.0 s, where the limit allows 19 |

So sharing without waiting costs 1% to 4% of duplicate writes.

## Wrong guesses
- Finishing a page cleared the count of the same bucket in a newer comparison, and so hid a new loss until the next round.
- Margins inspected while peers were still marked down stayed low for the whole page, and nothing could overtake them. The simulation's test of
  overtaking failed in about one run of ten until the newest comparison's bound was applied to them.
- Counting down the queue by a node's own repairs left it at 74,446 with 40,475 missing, because neighbors had written the rest. It now follows the node's own digests.

## Left as it is
- The rate limit is charged where a record is produced, for all slots that it fills. Nodes that lack the same videos then each receive
  the limit. A handoff is [also charged to its receiver](bugs/repair/receiver-exceeded-repair-rate.md).

## Later changes
- The circuit breakers gave way to the transport's record of each peer. A breaker skipped a peer for a minute even if it was the only source, or the target of a handoff. A stalled peer is now asked last, and skipped only where the rest suffice.
- The pause after slow summary rounds had been removed without a run on a large cell. It is back, except while a group waits to be served: 5 to 8 rounds a minute under congestion in the simulation, instead of 25 to 30.
- One function charges the rate limit and the pacer for repair, handoff and start shards. The duty cycle of the start shards is gone, and their index scan is charged 4 KiB per entry.
  The pacer stays, because a byte rate never limits kilobyte videos.
- The limit is charged before a batch. With 16 batches in flight instead of 3, charging afterwards would let 48 MiB pass at any rate.
- A move ended although its new holder lacked an upload of the last second, which comparisons leave out as in flight. A listing could then omit that video. Such an upload now keeps the move open.
