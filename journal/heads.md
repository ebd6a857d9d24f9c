# Heads: one seek per prefetch

## The problem

A feed prefetches ten videos per view. In release 0.6.0 a cold prefetch of 256 KiB read the [start shards](first-chunk.md) of every holder in its region, and a longer one cost a whole rebuild.
Seeks, not bytes, then set the number of hard disks.

All measurements are of `bench/coldtier`, with 360 videos of 8.15 MB on average, one modelled disk per node (8 ms, 200 MB/s), a round trip of 80 ms, and 8 cores of a busy machine.
Each cell is one run of 85 to 230 reads, so the bytes of a view vary by a tenth with the videos that it draws. The releases ran in turns, but not three times each: seeks are counts, and repeat within 0.15.

## Where the disk time goes

| Per cold read | Width | 0.6.0: seeks; ms | Heads: seeks; ms | Limit, ms |
| --- | --- | --- | --- | --- |
| Prefetch of 256 KiB | 9 | 9.9; 94 | 0.97; 9.1 | 9.3 |
| | 12 | 12.6; 120 | 1.10; 10.1 | 9.3 |
| Prefetch of 200 KB to 1 MiB | 9 | 14.5; 153 | 15.2; 166 | 11 |
| | 12 | 20.1; 206 | 20.6; 206 | 11 |
| View in slices of 1 MiB | 9 | 14.8; 170 | 15.8; 177 | 50 |
| | 12 | 21.5; 216 | 21.9; 217 | 50 |
| **A view and ten prefetches of 256 KiB** | 9 | 1,107 | 268 | 143 |
| | 12 | 1,413 | 318 | 143 |
| A view and ten prefetches of up to 1 MiB | 9 | 1,703 | 1,836 | 160 |
| | 12 | 2,273 | 2,277 | 160 |
| Stored bytes per byte | 9 | 1.857 | 1.903 | 1.8 |
| | 12 | 1.772 | 1.818 | 1.714 |

The limit is one seek and the transfer. The capped feed takes 0.16 and 0.14 of the time of the former feed, and 1.9 and 2.2 times its limit.
Two thirds of what remains are views, whose seeks only another stripe layout would remove. A view pays one more seek, for its head.

The first 256 KiB under the capped feed, at 154 requests a second, which keep the disks of 0.6.0 half busy:

| p50; p90; p99 in ms | Width | 0.6.0 | Heads |
| --- | --- | --- | --- |
| Healthy | 9 | 28; 62; 108 | 13; 20; 35 |
| | 12 | 24; 51; 87 | 13; 17; 29 |
| The node with the head is paused, about 80 reads | 9 | 35; 74; 108 | 94; 104; 146 |
| | 12 | 27; 57; 102 | 94; 101; 155 |

A second run at width 9, with the new read-ahead, had 1.11 seeks per prefetch, 268 ms for the capped feed, and a p99 of 34 and 156 ms.
With whole views alone, on disks of half the speed that were 54 to 64% busy, three runs had a p99 of 97 to 110 ms, which is about 50 at full speed. A head then waits for one or two reads of whole fragments that are already in the device.

The paused holder is the price: start shards hid any one holder, and one head per region cannot. An isolated region whose holder is down does not serve that start at all.

## The format

A head is version 2 of the fragment's trailer: the manifest and whole chunks. The record's length gives their number, so every layout has one format, and the settings are only hints for readers.

| Option | Why not |
| --- | --- |
| A record kind of its own | The header's two bits for the kind are used up. It would need its own inventory, handoff and erasure |
| Fragment index 63, which no width uses | The digests count a video with any fragment, so a lone head would hide a missing fragment |
| A partial replica | Every count of replicas would have to exclude it, and one that forgot would lose videos |
| The chunks without the manifest | The fragment has it, but at its other end, which is a second seek |

A bad sector in a head costs the fragment too, as with start shards. Heads on the fast tier need no format: they are recomputable, and can be a cache.

## The read

The resolver reads the head, as a state of its fetch. The candidate could have answered from it like from a replica, which saves a local round trip.
But the gateway would then cache every cold prefetch, and skip the admission of cold views, the count of popular videos, and the check that the rest is reachable.

- A holder that has its fragment without a head sends the resolver straight to the stripe. That stripe is old, so the other regions lack heads too, and asking them cost two round trips.
- **Wrong guess:** that the hedge rule fits unchanged. It takes two late requests for a busy cluster, and with three stalled disks a start timed out. The plan of heads now tolerates two.
- A head's disk time is left out of the link's latency estimate. It would count as 36 ms per MiB, and delay the hedges of replicas.
- Four simulated tests passed with their default seed only, because the seed decides whether slot 0 has the head.

## The upgrade

**Wrong guess:** that all writers of start shards could go at once, because the trailer is optional for 0.6.0. An independent test showed the cost: until the finalization, which may take weeks, an isolated region served none of the newly demoted videos.
So the encoder and the handoff keep them before format version 4, in the head's field of the message. They can go when the minimum format version is 4.
The partial sums and the old backfill do not: a rebuilt fragment lacks its start shard until the finalization or a rollback, and partial sums between the two releases disagree, so those repairs decode.

The backfill keeps no cursor, because a record's length shows whether it is done. It writes all heads first, which are a ninth of its writes.
Removing the start shards rewrites nearly the whole library, to gain 0.05 bytes per byte. Its duration was not measured.

## Prefetches of up to 1 MiB

Three designs, each with 256 KiB in every region. The first two are `stripe.head_bytes` with `stripe.head_regions`.
The third exists only as a simulation, in commit `6f7fbe70`: one copy of 1 MiB per region in a least-recently-used cache, which takes a share of the fast tier's budget.

| Measured at width 12 | Prefetch: seeks; ms; cross-region MB | A view and ten prefetches, ms | Stored |
| --- | --- | --- | --- |
| 256 KiB | 20.6; 206; 0.20 | 2,277 | 1.818 |
| 1 MiB in one region | 1.97; 20.5; 0.34 | 438 | 1.913 |
| 1 MiB in each region | 1.03; 12.1; 0.01 | 345 | 2.102 |

Those rows differ in stored bytes. In the **simulator**, each design gets the same storage ratio, and replicas get what it leaves. It has 1.5 million views, and ten prefetches for each from the same demand.

| Disk ms per view; share of views that are cold | Width 12, ratio 1.9 | 2.0 | 2.15 | Width 15, ratio 1.9 |
| --- | --- | --- | --- | --- |
| Prefetches capped at 256 KiB | 22; 7.2% | 11; 3.5% | 6.2; 2.0% | 18; 4.9% |
| 256 KiB | 158; 7.2% | 72; 3.5% | 37; 2.0% | 126; 4.9% |
| 1 MiB in one region | Needs 1.913 | 26; 6.8% | 10; 2.7% | 62; 14% |
| 1 MiB in each region | Needs 2.104 | Needs 2.104 | 37; 11% | Needs 2.058 |
| Fast tier, a quarter of its budget | 53; 9.7% | **19**; 4.9% | **8.7**; 2.8% | 37; 6.7% |
| Fast tier, half | **44**; 14% | 19; 7.5% | 11; 4.4% | **34**; 10% |
| Fast tier, three quarters | 62; 26% | 34; 15% | 21; 9.4% | 54; 19% |

| Disk ms per view at width 12 and ratio 2.0 | 256 KiB | One region | Fast tier, the better share |
| --- | --- | --- | --- |
| `standard`, seed 9102 instead of 9101 | 66 | 23 | **17** |
| `sparse` | 107 | 34 | **29** |
| `flat` | 529 | **130** | 165 |

- A long head in each region never pays.
- One long head takes a quarter to 0.36 of the time of the default head at a ratio of 2.0 or more, and does not fit into 1.9 at width 12. It is the choice for now, because it is built and needs no skew.
- The fast tier wins under skew, also at 1.9, and sends fewer bytes between regions: 0.17 MB per view against 0.43 at 2.0. It gains nothing for prefetches that are uniform over the library. Its writes were not modelled.
- **Heads cost replicas.** They store 0.045 more than start shards, so at a ratio of 1.9 the cold share rises from 4.9% to 7.2%. At that ratio, 0.6.0's layout simulates to about 104 ms, of which the capped feed takes 0.21.

## What remains

1. The cache of heads on the fast tier. It must erase deleted videos in time, and needs an admission rule that bounds its writes.
2. A prefetch beyond the head loads whole fragments, 8 MB for 0.6 MB. Loading only the range would save up to 40 ms of it, and cost a sliced view its seeks again.
3. **Seeks per demotion and per delete are unchanged.** A batch has at most 48 MiB, about six videos, and a node spreads its fragments over all its disks. So at the fleet's rate a disk gets one fragment per commit.
   A longer period would merge commits on a benchmark with one disk per node, and hardly any with eight. A real gain needs batches of hundreds of megabytes whose fragments go to one volume per node, which conflicts with volumes that follow the bucket.
