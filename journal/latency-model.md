# One model of latency, and the client's use of it

## Problem

With a changing fifth of 48 nodes starved, release 0.6.0 had a hot p99 of 38 to 47 ms by window, against 7 to 8 on healthy nodes. Its clients knew a node only as failed or not.
They entered at a random node, and hedged after 10 ms of silence and an unanswered probe of 10 ms more. A starved node runs often enough to be readmitted, so it kept most of its share.

An [earlier prototype](full-size-0.6.0.md) showed that a choice with a hedge removes that tail, but it could not ship. It knew from the schedule which reads were hot,
it hedged nearly every cold read, which promoted videos, and it made a starved client worse.

## Design

`internal/core/latency` has the estimates, the ranking and the hedge rule. The Go client and the generator own only sockets and timers. A request costs it 150 to 270 ns, and no allocation.

| Decision | Reason | Instead of |
| --- | --- | --- |
| The sample is the time to the first response, interim or final, less the delay that the request asked for | It measures the entry node alone, so the client need not know which reads are hot | The time to the final response, which makes a node slow for rebuilding |
| The prediction is the largest of the decayed mean and the present silence, of the node and of its host | The mean finds a starved node, and the silence a stall within milliseconds. A paused node among running ones on its host needs its own silence | A host's estimate alone, as in the prototype |
| All nodes within twice the median plus 2 ms are equal, and take turns | A preference, such as a holder, survives noise, and healthy nodes get equal load | The best of three random nodes, which gives the fastest three times its share, and cannot express a preference |
| A node at k times that limit keeps 1/k³ of its turns | A marginal node keeps yielding samples, and so recovers at once | A threshold, behind which an estimate can only decay |
| One sample counts as at most three times the limit. A race lost in silence counts as 16 times its length, and less among many samples | An outlier must not cost a holder its reads, but a quiet client pays for every further sample with a hedge | One weight for all |
| Open requests are a bound, and no factor | As in Prequal, they matter only when they stand out. Most open requests are cold reads that wait for other nodes | C3's cubic queue term |
| A silent node gets probes, and no requests | An upload that tried it would wait 10 s | Decay of the silence |
| The hedge delay follows the median | A high quantile is made of the slow machines' samples | The p95 of "The Tail at Scale" |
| No hedge if this or another recent timer fired late, or if the best other node is predicted to need over half of the time waited | Both show the client's own stall | Detecting gaps in all responses, which a quiet client always has |
| A lost hedge costs ten tokens, and hedges of slow responses have their own budget | Those wait for the same rebuild, and lose most races. They must not use up the hedges of silent nodes | One budget |

Only the options with figures below were run. The others were rejected by reasoning.

### How a node shows that it is working

| Option | Verdict |
| --- | --- |
| A probe of `/healthz` beside each slow read, as in 0.6.0 | It doubles the time to a hedge, and costs a request: 5,400 probes per 27,000 cold reads, limited only by their budget. It remains for endpoints that never send an interim response |
| `102 Processing` for every miss | A write for every fifth read, and older clients and nginx cannot take it |
| The same on request, with `Prefer` | That field is end-to-end, so nginx would forward the request and not the response |
| The same with an option in `Connection` | Go's HTTP/2 transport refuses it, and it takes the slow parser of 0.6.0 |
| **`Keep-Alive: processing=MS`** | Hop-by-hop, and forbidden to scripts. In the test nginx dropped it, and HAProxy relayed both directions. The client names the delay, so a loaded cluster sends no more of them. A hit sets no timer |

`Hedged-Read` only skips the gateway's count of heat, and a redirect. It does not reach the fetch, so a hedge joins the region's rebuild like any other reader.
A first version marked every hedge. A paused first node then hid 6 of 24 views of new clients, so the mark now needs a response from that node within the last minute.

## Results

All runs shared a 32-core guest with builds and tests, at a load of 50 to 200 on its other cores. Videos are small, and regions 80 ms apart.

### Slow machines

48 nodes, of which a changing fifth is starved.

| Client | Load | Hot p99 of the worst region, by window | Hot reads hedged | Cold p99 |
| --- | --- | --- | --- | --- |
| 0.6.0, with a node killed | 24,000 reads/s on 7 cores | 38 to 47 ms | Not reported | 352 ms |
| Plain | 18,000 on 5 cores | 73 to 113 | 3.5% | 365 |
| The model's first version, just before that run | The same | 7.4, 7.5, 21.5 | 0.13% | 324 |
| The same, on nodes that logged their fetches | The same | 11 to 27, with a generator that lagged by 10 ms | 0.13% | 373 |
| **The final version,** with a node killed | 24,000 on 7 cores | **8.7 to 17.4,** in a steady mix | 0.06% | 365 |
| The same beside tests on its cores, with a generator that lagged by 54 ms | The same | 15 to 92, steady | 0.05% | 393 |
| The same, lagging by 18 ms | The same | 9.5 to 20, and 123 in one window; not steady | 0.08% | 377 |

Each row is one run, and the last three had different seeds. Choice and hedges were not measured apart. With 0.13% hedged, the choice must account for the p99.

The final client (`f47e8617`) then alternated with 0.6.0 on a machine that ran nothing else, but whose host was busy. Every mix was steady.

| Seed | Release | Hot p99, by window | Hedged: hot; cold | Cold p99 | µs per read | CPU time that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 36 to 112 ms | | 393 ms | 139 | 139 s |
| | Now | 7.2 to 9.7 | 0.05; 3.2% | 393 | 134 | 172 |
| 2 | 0.6.0 | 52 to 1,442, and 1,749 failed requests | | 3,572 | 187 | 874 |
| | Now | 7.4 to 10.0 | 0.06; 3.3% | 365 | 144 | 216 |
| 3 | 0.6.0 | 37 to 47 | | 389 | 145 | 228 |
| | Now | 7.2 to 18.4 | 0.08; 3.6% | 369 | 147 | 212 |

The Go client read 20 hot videos beside that fault, in three alternating runs of 10 s:

| Reads/s | Hot p99 of 0.6.0 | Of the first version | With the penalty for a lost race |
| --- | --- | --- | --- |
| 2,000 | 7, 109, 8 ms | 14, 14, 11 | Not run |
| 100 | 8, 4, 4 | 21, 20, 17 | 9, 13, 17, against 8, 23, 22 for 0.6.0 in that series |

**The first version was worse than 0.6.0 for a quiet client.** That release avoided the loser of a race for 5 s, and the model readmitted it after one probe. At 2,000 reads/s that rule
once gave 109 ms. Both clients took 175 to 190 µs of CPU time per read there.

### A starved client

The generator was stopped for 5 to 40 ms after each 50 to 150 ms, at 12,000 reads/s on healthy nodes.

| Client | Hot p99 | Hot reads hedged | Cold reads hedged |
| --- | --- | --- | --- |
| Plain | 41.5, 39.4, 39.4 ms | 0.00% | Under 0.1% |
| Comparing a timer's lag with the read's age | 42.5, 40.4, 41.5 | 0.2 to 0.4% | 14 to 15% |
| Plain, in a later series | 47.6, 44.0, 42.0 | Up to 0.05% | 0.1% |
| **Comparing the longest recent lag with the silence,** in that series | 47.6, 44.0, 42.5 | Up to 0.06% | 4.0, 0.9, 0.9% |

In that series cold p99 was 213, 240 and 197 ms with the plain client, and 279, 193 and 195 with the model.

### Near and beyond saturation

On an idle machine, at 132,000 reads/s on 8 cores with a node killed, an early version took 58.9, 51.4 and 56.1 µs per read against 49.6, 53.0 and 53.5 for 0.6.0, and **two of its three runs collapsed,**
with a hot p99 of 230 to 350 ms. The host withheld more in those two. The same nodes held with the plain client, at 51.4, 54.9 and 48.0 µs against 49.4, 50.0 and 48.3.

These runs overloaded 30 nodes on 3 cores, with 37,000 or 39,000 reads/s for 12 s. They alternated, and every one refused cold reads.

| Client | Hot p50 | Hot p99 | Hedged: hot; cold | µs per read |
| --- | --- | --- | --- | --- |
| Plain, five runs | 13 to 28 ms | 670 to 1,065 | 4.4 to 4.7%; 8 to 10% | 78 to 85, in four of them |
| Both budgets at 10%, five runs | 12 to 28 | 148 to 234 | 0.9 to 1.3%; 25 to 31% | 79 to 84 |
| One sample per node in 5 ms, and no turn moved by a short silence or by open requests, three runs (commit 5fe200cc) | 215 to 252 | Over 1% failed | 1.0%; 1.3 to 1.4% | 98 to 109 |
| The same with the bound on open requests, two runs; also with the short silence, two runs | 72 and 195; 98 and 123 | Over 1% failed | 1.0%; 1.3 to 1.6% | 89 to 110 |
| Every request a sample, but one interim response per node in 5 ms, two runs | 15, 13 | 152, 217 | 0.5%; 7% | 82, 81 |
| **Every request a sample, and budgets of 5% and 0.5%,** one run | 13 | 130 | 0.5%; 7% | 82 |

Two further runs of the last row, and one of the plain client between them, are void: other work took the generator's cores, and it lagged by 2.5 s.
The last row was chosen as the simpler of the two. It then ran at 132,000 reads/s on 8 cores of an idle machine, with a node killed, in alternation with 0.6.0:

| Run | µs per read | Hot p99 | Cold p99 | Failed reads | CPU time that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 53.1 | 12.8 ms | 162 ms | None | 6 s |
| `ad87f861` | 50.4 | 11.3 | 152 | None | 2 |
| 0.6.0 | 50.6 | 11.5 | 152 | None | 2 |
| `ad87f861` | 52.5 | Infinite in the last 20 s | Infinite | 2.6% of hot ones, and 21% of cold ones | 223 |
| 0.6.0 | 51.8 | 18.2 | 205 | 0.08% of cold ones | 513 |
| `ad87f861` | 52.1 | 12.3 | 160 | None | 2 |

The cost is equal, and both hold their limits while the host withholds little. The withheld time covers a whole run with its setup, so it does not show whether the new client coped worse in the fourth.

The S3 index's `TestStoreBypassesSeveralHungNodes` found one more fault: if every source had just failed, the oldest failure got all requests for 5 s, even while it hung. A silent source now ranks behind the other failed ones.

## Where the slowest cold reads wait

A temporary build logged the states and calls of every fetch, and the generator its signals. Each millisecond of a read was assigned to the step that its first request was in.
This is one run of 60 s, with 54,013 cold reads at 18,000 reads/s in all. A node counts as starved for its whole 15 s. The limit is one round trip, or 80 ms. Batches add about 35.

| Step, with its mean time in ms | The median read, 134 ms | The 10.9% over 200 ms | The slowest 1%, from 364 ms | Largest wait of the reads over 200 ms; of the slowest 1% |
| --- | --- | --- | --- | --- |
| Generator | 1.4 | 1.5 | 1.4 | |
| A starved **entry node** | 0.1 | 2.4 | 3.8 | 1%; 1% |
| A **candidate,** with its wait for the owner | 7.3 | 49.2 | 25.4 | 39%; 0% |
| A starved **resolver** | 1.2 | 98.8 | **354.4** | 37%; **97%** |
| The rebuild of a second resolver after that | 0 | 7.0 | 37.3 | |
| The first 135 ms of a running resolver's rebuild | 113.2 | 77.4 | 3.4 | |
| Beyond those, a starved **shard holder** of another region | 0 | 14.7 | 2.3 | 17%; 1% |
| One of this region | 0 | 0.8 | 0 | 1%; 0% |
| Holders, none of them starved | 0 | 3.5 | 0 | 5%; 0% |
| Hops and decoding | 10.5 | 8.9 | 7.2 | |

A replica's holder is a candidate here, because a cold video has no replica. **The slowest 1% wait for a starved resolver,** and 4% of all cold reads do. The client's hedge cannot help, because the second gateway is given the same resolver.


## Wrong guesses

- **That a node which loses a race should be avoided for 5 s,** as 0.6.0 did after 200 ms. At a delay of 13 ms, healthy nodes lose often enough for a busy client to avoid all of them. A loss is now only a sample.
- **That the newest sample should replace an old mean.** One late response then diverted a quiet client's reads from their holder for seconds. A sample now counts as at most three times the limit, with a weight of at most a third.
- **That the hedge delay needs no upper bound.** With the generator starved to a median of 0.8 s, a probe and a hedge would have taken the whole timeout.
- **That the first run of a cluster compares with later ones.** It has 3,800 to 4,000 promotions against 350 to 1,200, with any client, which first looked like heat from hedges.
- **That two cores carry the generator and the network simulator at 24,000 reads/s.** The generator lagged by 150 ms, and hot p99 was 170 ms against 80 with the plain client in the next run. That run was also its cluster's first. The comparison of starved clients above replaces it.

- **That equally slow nodes need no balancing.** In an overload some nodes build a backlog within milliseconds, and only a sample of every request moved the load in time. Why the sparse samples also raised the CPU time per read is not known.

## What remains

[The nodes' use of the model](slow-peers.md) has since taken the first three steps.

A cold p99 of 200 ms needs all three of the first steps, because each alone delays more than 1% of the reads beyond it.

1. **The resolver.** `SelectRotatingResolver` gives each node all small rebuilds for 64 ms, and skips only one that is late by the owner's own records. It should rank with a `Source` that pings and summaries feed.
   A resolver that sends anything is counted on for `resolverLimit`, and a starved one sends something every few tens of milliseconds. It should be hedged by its prediction.
2. **The candidate.** The second candidate waits up to `MaxCoreWait`, 100 ms, for a starved owner, and `askOwner` asks any owner that answers pings. All candidates need the same order, which the region's summary can give.
3. **Remote holders.** A late one costs a second round trip. Rank them by prediction, and ask for a spare while any of the chosen is slow.
4. Rerun the standard mix at its peak, and the fault on separate machines, where the estimate per host has never run. Real-size videos have not been run with this fault.
5. A hot miss that waits for a slow holder sends an interim response too, so it is hedged only after 200 ms. The node should send one only once it knows that the video is cold.

