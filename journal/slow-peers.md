# The nodes' use of the latency model

## Problem

With a changing fifth of 48 nodes starved, cold p99 was 352 to 393 ms against a target of 200, and 154 on healthy nodes. [The trace](latency-model.md#where-the-slowest-cold-reads-wait) blamed
the resolver, the wait for the owner, and remote holders. A node knew a peer only as late or not, and had a second count for resolvers with a memory of a minute.

## Design

Each node has one `latency.Model` per region, with a source per peer and a shared mean per machine. It replaces the late score, the counters of late resolvers and `deferSlowHolders`.

| Decision | Reason | Instead of |
| --- | --- | --- |
| Samples are the small calls that a peer answers by itself: replica reads and shard messages of kilobyte videos, heat reports, and proposals between candidates | They exist already, and heat reports reach an avoided node too | Probes, which are messages |
| Such a read is not canceled | Its reply gives the true duration, and costs no more than the cancellation | The age at the hedge, which is barely above the limit |
| A larger read gives only the plan's verdict, which does not decay for 10 s | The plan knows slow start and the link's queue. A quiet node has no other evidence | Scaling its duration |
| A slow sample weighs a quarter, and others an eighth | A node has about ten samples of a neighbor per second, and a client hundreds | One weight |
| A node that a summary lists as slow is marked slow | A gateway rarely calls a node of another cell, and nobody calls an avoided remote holder | Own samples only |
| A rebuild's duration has a second model, with a half-life of 8 s | It includes the holders' delays, so it must be compared with other rebuilds, and must not move hot reads | One mean for both |
| A slow owner is skipped only for a video of one chunk, and [now of 64 KiB](independent-check-of-read-classes.md) | It may still name another resolver to a gateway that asks it first, and that second rebuild must be cheap | Skipping it for all videos |
| A first stall does not skip the owner | `TestOwnerThatWaitsForCoreCausesNoSecondRebuild` | Its present silence, which the rotation does use |
| One or two spare shards while any holder is slow | A resolver reads other regions for 64 ms per second, so each of 16 resolvers meets a newly starved holder before it knows | Always, which costs a healthy cluster a disk read in 15 |

The alternatives were rejected by reasoning. By the same kind of estimate, two spares hide nearly every holder that has just become slow; one and three were not run.

## Results

48 nodes shared 7 cores at 24,000 small reads/s, with `--slow-share 0.2` as a script and a node killed. Two clusters ran side by side on a 32-core guest. Each cell is one run of 60 s.

| Build | Cold p99 | Hot p99, worst window | Cold reads that the client hedged | µs per read |
| --- | --- | --- | --- | --- |
| Before (`ec316bed`), seed 1 | 352 ms | 7.4 ms | 3.4% | 139 |
| The model for the resolver, the owner and the holders, seeds 1 to 3 | 217, 217, 215 | 7.4 to 7.6 | 1.3 to 1.6% | 137 to 138 |
| Also no token for replacing a slow holder, spares despite a starved holder's backlog, and summaries that always count, seed 3 | 170 | 7.9 | 0.8% | 142 |
| **Also one local batch per period, and the 10 s of a verdict,** seed 3 | **168** | 7.5 | 0.7% | 140 |
| The same while the host withheld five times as much CPU time, seeds 1 and 2 | 215, 213 | 37, 26 | 1.5, 1.8% | 153 |
| Healthy nodes: before; the second row's build | 154; 154 | 7.4; 7.4 | 0.03% | 128; 129 |

The final build (`aa245399`, with the change for [slow disks](#slow-disks)) then alternated with `ec316bed`, one cluster at a time:

| Seed | Cold p99: before; after | Hot p99, worst window | µs per read | CPU time that the host withheld |
| --- | --- | --- | --- | --- |
| 1 | 377; **154** ms | 14.3; 7.5 ms | 159; 120 | 2,698; 281 s |
| 2 | 373; **164** | 7.2; 7.6 | 122; 124 | 2; 5 |
| 3 | 344; **160** | 7.3; 7.4 | 122; 128 | 2; 3 |

The rest of this section refers to the first table. The three changes of its third row were not measured apart. A temporary build logged each fetch of over 197 ms, of about 72,000 cold reads in a run:

| The fetch waited for | Second row, two runs | Fourth row | Busy host, two runs |
| --- | --- | --- | --- |
| Shard holders | 554, 485 | 5 | 22, 19 |
| A starved resolver | 195, 259 | 218 | 143, 236 |
| The candidates | 141, 115 | 65 | 104, 109 |
| Its own starved gateway | 58, 54 | 46 | 50, 66 |

In the fourth row, two thirds of the rest began within 1.5 s of a change of the starved nodes. On the busy host the fetches were late about as rarely, so the rest of that tail arose outside them.

The standard mix at its peak costs the same. `8f6d636f` and `18fc434f` alternated at 128,000 reads/s on 8 cores, with a node killed. The runs had 40 s of warm-up and lasted 20 s, so no mix was steady.

| Build | µs per read | Cold p99 | Hot p99, worst window |
| --- | --- | --- | --- |
| Before | 59, 58, 51 | Over 1% failed, 213, 150 ms | 103, 19, 10 ms |
| After | 60, 57, 55 | 248, 182, 158 | 26, 15, 13 |

In the simulation, with two of each region's ten nodes starved, none of 300 cold reads took 200 ms in three runs, and no video was rebuilt twice (`TestColdReadsMeetTheirLimitWithStarvedNodes`).

## Demotion

A verification asked only the holders that were responsive at that moment, and a starved node is unresponsive whenever it stops for 280 ms. Two such holders failed the release with `stripe_not_durable`.
They also dropped the video from the schedule, which restarted its timers. Now only a holder that is down does either, and the verification's second pass waits for the others. This was not run on real processes.

## Messages between nodes

The target was 1.2 per read among 240 nodes, from 1.65. **It is not met.** A resolver there has about ten rebuilds per period, below the 24 from which its local holders got one message instead of two. With a limit of three,
one census counted 0.20 `ReadShards` per read instead of 0.24, and 1.62 messages in all. Its host was so busy that 7% of the reads failed, so it is only an indication. That limit was [undone](#slow-disks), and the table is from that census. [Later changes](fewer-messages.md) reached 1.31.

| Remaining, per read | Messages | What would remove them |
| --- | --- | --- |
| `ReadChunks` | 0.59 | Clients that enter at a holder, as with play URLs |
| `ReadShards` | 0.41 | Longer batches, for which a cold read has no time |
| `ReportHeat` | 0.19 | A call without a response would save half, but that response is now a sample |
| The transport's pings | 0.11 | Pinging a resolver 20 ms later. A read with a paused resolver then took 255 to 265 ms in the simulation, above its limit of 250, so it was undone (commit b0657f01) |
| The watch of the links | 0.07 | A later detection of a cut |

## Slow disks

A recorded seed of `TestSaturatedHardDisksRefuseExcessKilobyteVideosAtOnce` then had a p90 of 1,505 ms, against its limit of 1,500. It **simulates** a sudden overload of disks that take 100 ms per read.
Other seeds showed that this was no outlier. Each figure is the p90 of ten runs.

| Build | p90 by seed, ms |
| --- | --- |
| Before the model | 1,221, 1,223, 1,251, 1,285 |
| With it | 1,362, 1,366, 1,451, 1,460 |
| Without the hedge of a slow resolver | 1,415, 1,430, 1,448 |
| Without samples from shard messages | 1,310, 1,316, 1,436 |
| Without spare shards | 1,296, 1,438, 1,461 |
| With the former limit of 24 for one local message | 1,339, 1,349, 1,414 |
| Both of the last two | 1,210, 1,211, 1,242, 1,286 |
| **That limit, and spares only while a local read takes under half of the round trip** | 1,188, 1,257, 1,282, 1,292, 1,308, 1,327 |

The probable cause is that both act before any disk has reported a backlog: spares add reads, and later local reads delay the first report. The runs with slow machines above, and those [on 42 machines](tail-on-machines.md), preceded this change.

## The standard mix on healthy machines

With that change and the [classes of work](lasting-overloads.md), `825c42cd` alternated with release 0.6.0 at 132,000 small reads/s on 8 cores, with a node killed. Each run measured 60 s after 60 s, and was steady.

| Release | µs per read | Hot p99 | Cold p99 | Failed hot reads | CPU time that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 54.4, 49.3, 54.0 | 135, 17, 234 ms | Over 1% failed in each | 0.53, 0.03, 0.61% | 71, 72, 95 s |
| Now | 51.2, 50.5, 52.9 | 11.8, 11.4, 12.8 | 154, 152, 164 ms | None | 89, 12, 20 |

The cost is equal within the noise. The host withheld more from 0.6.0 in two of the pairs, so only the first suggests that this build copes better with that.

## Wrong guesses

- **That a rebuild which knows its slow holders asks for others.** Each replacement took a token of the retry budget, which holds 32 and is refunded a round trip later. By calculation, a period of 26 rebuilds needs about 50.
  The simulation had too few rebuilds per batch to show that.
- **That a node's own samples should overrule a summary.** It has one to three per second of a peer that it avoids, so the mean of a starved one kept falling below the limit.
- **That a half-life of 2 s suits every sample.** A node with one large read in 8 s forgot a slow holder between any two (`TestSlowHolderIsSkippedForItsPeriod`).

## What remains

- A newly starved resolver keeps its periods for about half a second. Telling its callers at its first late timers [gained too little](fewer-messages.md#a-starved-resolver-that-tells-its-cell).
- A hot miss that waits for a slow holder still sends an interim response. Without one the client would blame a healthy gateway, which hedges that holder itself after about 15 ms.
- Real-size videos have not been run with this fault.
