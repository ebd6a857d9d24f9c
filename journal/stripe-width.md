# Stripe width

The first comparison chose width 9, which the standard mix keeps. [The second](#second-comparison-at-equal-stored-bytes) chooses 12 for the target fleet of 2,400 machines.

## Problem
With `w` fragments per region, a stripe stores 3w/(2w-3) bytes per byte, and a cold read needs 2w-3
fragments, of which w-3 cross regions. The width is fixed when a cluster is created. The limits are 1.9
stored bytes per uploaded byte on real-size videos, and 0.45 cross-region bytes per cold byte.

## Measurement
The script is in commit 5959ebe (`experiments/width`), with a patch that counts requests between nodes.
Each width had a local cluster of 13 nodes per region, 80 ms apart, with the memory cache off, on 4 cores
of a heavily shared AMD EPYC guest. The library was 6,000 small and 60 real-size videos, all demoted.
`coralreel bench --workload cold` then ran for 10 s, at 300 small or 5 real-size reads per second.
Ranges are over three alternating rounds, and four for small videos at width 6: the second round was started again after
the load generator had stalled for three minutes. No read failed in a completed run.

| | Width 6 (9-of-18) | Width 9 (15-of-27) | Width 12 (21-of-36) |
| --- | --- | --- | --- |
| Allocated bytes per uploaded byte, real size (`du`) | 2.006 | 1.806 | 1.721 |
| The same, small | 2.59 | 2.62 | 2.72 |
| **Small reads** | | | |
| Requests between nodes per read | 9.5 to 9.7 | 15.0 to 15.3 | 20.1 to 20.9 |
| CPU per read, all processes, ms | 5.4 to 6.9 | 7.4 to 8.3 | 7.9 to 9.8 |
| Cross-region bytes per byte | 0.34 to 0.35 | 0.40 to 0.41 | 0.42 to 0.44 |
| The same, per byte of the reads that rebuilt | 0.36 to 0.37 | 0.43 | 0.46 to 0.47 |
| p50, ms | 93 to 96 | 97 to 99 | 98 to 104 |
| p99, ms | 103 to 121 | 115 to 156 | 120 to 133 |
| **Real-size reads**, about 50 per run | | | |
| Requests between nodes per rebuilt span | 15 to 16 | 20 to 22 | 27 to 28 |
| MB per CPU-second | 46 to 73 | 42 to 62 | 51 to 54 |
| Cross-region bytes per byte | 0.29 to 0.33 | 0.34 to 0.38 | 0.36 to 0.38 |
| First 256 KiB: p50, ms | 94 to 104 | 101 to 110 | 106 to 109 |
| First 256 KiB: p99, ms | 116 to 135 | 150 to 227 | 137 to 160 |

- An owner keeps rebuilt chunks for 4 s, so in these small libraries 6 to 10% of small reads did not
  rebuild. That also puts real-size traffic below the codes' 0.333, 0.400 and 0.429.
- CPU includes the idle cost of 42 processes, and at these rates few messages share a wake-up. Compare the
  columns only. The real-size CPU and p99 figures are too noisy to rank the widths.
- Small videos store more with a wider stripe, not less: each fragment has its own record and index
  entry. Their storage figure does not predict the real one.

## First choice: 9
Width 6 makes a small cold read cheaper, by 37% of the requests and about a fifth of the CPU, but stores
2.006, which is over the limit: 5 PB more at 25 PB. Width 12 would save 2.1 PB, for 35% more requests and
six more disk reads per span. It also passes 0.45 on small videos that rebuild, and needs 13 machines per
region to keep a spare. Width 9 is the only one of the three within both limits.

## Second comparison: at equal stored bytes
The first comparison asked what one cold read costs, and treated saved bytes as a saving. Two facts have changed the question.
Start shards raised a stripe of width 9 to 1.856, which leaves only 0.044 of the limit for replicas. And on emulated hard disks
(8 ms per seek, 200 MB/s), a cold view takes 17 seeks and 180 ms of disk time, so four disks per machine saturate with a region down.
A wider stripe makes each rebuild more expensive, but its saved bytes can hold replicas that avoid rebuilds.

### Simulated: rebuilds and disk time
`coralreel simulate --storage-ratio 1.9 --stripe-width W --reads 15000000 --seed S`, with the unchanged production policy, on synthetic traces.
Ranges are over seeds 7001 to 7005, on which nothing was tuned. Seeks and disk time come from a [model](../docs/tiering.md#compare-stripe-widths)
without queues. Its two seeks per rebuild beyond the data fragments were observed at width 9, and are assumed for the others.

| `standard` | Width 9 | Width 12 | Width 15 |
| --- | --- | --- | --- |
| Storage ratio reached | 1.8998 | 1.8995 | 1.8996 to 1.8997 |
| Fast tier, mean, % of the library | 4.98 to 5.07 | 14.41 to 14.53 | 19.93 to 20.05 |
| **Rebuild share, %** | 9.75 to 10.89 | 4.47 to 4.86 | 3.58 to 3.84 |
| Seeks per read | 1.69 to 1.89 | 1.08 to 1.16 | 1.10 to 1.17 |
| Disk ms per read | 17.3 to 19.2 | 10.4 to 11.2 | 10.1 to 10.9 |
| GB between regions | 4441 to 4782 | 2135 to 2331 | 1693 to 1832 |
| Cost including the stripes, $ | 133.0 to 145.0 | 72.2 to 77.1 | 62.6 to 66.0 |

The target was a rebuild share of at most 5.3% at width 12. With 100 million reads and seed 7006, widths 9 and 12 give 10.72% and 4.86%.

The other workloads ran on seeds 7001 to 7003, and at width 15 on 7001 only. `sparse` has 3 million reads.

| Workload | Rebuild share, %: 9 | 12 | 15 | Disk ms per read: 9 | 12 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| `dense` | 7.76 to 11.89 | 3.38 to 5.08 | 2.87 | 13.5 to 20.6 | 7.6 to 11.4 | 7.8 |
| `fast-decay` | 7.17 to 8.16 | 3.29 to 3.66 | 2.72 | 12.9 to 14.5 | 7.7 to 8.6 | 7.8 |
| `volatile` | 8.17 to 9.02 | 3.67 to 3.94 | 3.23 | 14.6 to 16.0 | 8.5 to 9.1 | 9.1 |
| `slow-decay` | 12.72 to 13.74 | 5.88 to 6.37 | 4.64 | 22.4 to 24.1 | 13.5 to 14.6 | 13.0 |
| `crawled` | 18.27 to 19.20 | 13.37 to 13.72 | 12.48 | 32.5 to 34.0 | 30.5 to 31.3 | 34.5 |
| `flat` | 43.32 to 43.95 | 28.39 to 28.59 | 24.44 | 74.9 to 75.7 | 63.2 to 63.5 | 66.3 |
| `sparse` | 13.16 to 13.61 | 11.52 to 11.71 | 11.71 | 26.2 to 27.2 | 29.7 to 30.3 | 36.8 |

Every workload rebuilds less and costs less at width 12 than at 9, on every seed. **`sparse` takes 11 to 14% more disk time, however.**
There the policy stops at a ratio of 1.834 to 1.837, so its rebuilds fall by less than their seeks rise.

### Calculated: the cost of one stripe
Bytes are the records' sizes, with start shards, manifests, headers and checksums, and without indexes or space that awaits compaction.

| | Width 9 | Width 12 | Width 15 |
| --- | --- | --- | --- |
| Code | 15-of-27 | 21-of-36 | 27-of-45 |
| Stored bytes per byte, 8.3 MB video | 1.856 | 1.771 | 1.724 |
| The same at 2 MB, and at 60 MB | 2.017, 1.812 | 1.929, 1.727 | 1.881, 1.681 |
| The same at 8.3 KB | 2.236 | 2.261 | 2.323 |
| Seeks and disk ms of one rebuild of 8.3 MB | 17, 178 | 23, 226 | 29, 274 |
| Cross-region bytes per rebuilt byte | 0.400 | 0.429 | 0.444 |
| [Repair](repair-traffic.md): bytes read per repaired byte | 16 | 22 | 28 |
| Repair: cross-region bytes per byte, with partial sums | 1 | 1 | 1 |
| The same when it falls back to decoding | 7 | 10 | 13 |
| The same for a lost region | 1.67 | 1.75 | 1.80 |
| Fewest machines per region, with one spare | 10 | 13 | 16 |
| [Cell](cell-size.md): nodes per region, and a node's peers | 16, 47 | 22, 65 | 28, 83 |

Repairing a machine of 23 TB reads 368, 506 or 644 TB. The cell grows in the same proportion, so the mean per node stays near 8 TB.
A larger cell is that much more likely to have a second failure meanwhile. Every width survives a region plus two machines.

### Measured: the codec's CPU time
`BenchmarkCodec` in `internal/core/erasure`, one process per case with a fixed iteration count. The figures are process CPU time per
iteration, over three alternating rounds on an AMD EPYC guest with a load of about 100 on 32 cores. Encoding produces one region's fragments.

| | Width 9 | Width 12 | Width 15 |
| --- | --- | --- | --- |
| Decode 4 MiB, ms | 1.06 to 1.13 | 1.11 to 1.29 | 1.20 to 1.40 |
| Encode 4 MiB, ms | 1.11 to 1.24 | 1.14 to 1.41 | 1.30 to 1.63 |
| Decode 8.3 KB, µs | 6.2 to 7.6 | 7.2 to 8.2 | 7.3 to 11.1 |
| Encode 8.3 KB, µs | 7.0 to 9.1 | 9.7 to 13.2 | 11.6 to 14.8 |

At real size the ranges of neighboring widths overlap. Messages matter more: the first comparison counted 35% more requests per rebuild at width 12.

### Simulated: what each change gains alone
All rows are `standard` on seed 7001.

| Change | Storage ratio | Rebuild share | Disk ms per read |
| --- | --- | --- | --- |
| Width 9 | 1.900 | 9.75% | 17.3 |
| Width 12, with the usual fast-tier budget of 6% | 1.819 | 9.17% | 20.8 |
| Width 12, with a fixed budget of 15% | 1.895 | 4.60% | 10.6 |
| Width 12, with all that the stripes leave | 1.900 | 4.47% | 10.4 |
| The same, and the policy prices the real stripe instead of 15-of-27 | 1.900 | 4.48% | 10.4 |
| The same as the fourth row, with a half-life of 8h instead of 2h | 1.899 | 4.32% | 10.1 |

So the width alone loads the disks more, and the larger fast tier gives the whole gain. A fixed budget of 15% gives 5.01% and 4.85% on seeds 7002 and 7003.

Two guesses were wrong:

- **That the policy must know the stripe's real cost.** While the budget binds, the pressure controller scales all thresholds until it is full, which cancels a common factor.
  Three seeds each moved by 0.01 points. The cost could matter between videos of different widths on one node, which was not simulated.
- **That cheaper storage would make `sparse` fill its budget.** Dividing both storage prices by 16 moved it from 11.71% to 11.66%. The likely limits are those that scale with the half-life: the idle timeout,
  and the 6 recent views of a promotion. A half-life of 4h gives 8.31% and 22.9 ms, and 8h gives 7.08 to 7.33% and 20.2 to 20.8 ms at a ratio of 1.900, which is below width 9.
  At width 12, 8h does not hurt `volatile` (3.56% against 3.67%) or `crawled` (13.16% against 13.37%). At width 9 it takes `standard` from 9.75% to 10.50%, so the default stays.

### Not chosen: packs, and a warm tier
These figures come from an earlier analysis of release 0.4.0, and were not reproduced. Its prototype is not in the repository.

**Packs (calculated).** At this storage cost and durability, a stripe of a single video needs at least 15 seeks. [A stripe of many videos](stripe-layout.md) needs about 7,
but moves a quarter more bytes between regions. At the policy's prices, a million views of 8.3 MB would save $0.80 of disk operations, and pay $8.30 more for traffic.

**A warm tier (simulated).** A region keeps one whole copy on a capacity disk, instead of two fast replicas, of each video below a threshold of views per hour.
The same bytes then cover more videos, but those views use the capacity disks. The rows are `standard` at a ratio of 1.900, on seed 1, on which the thresholds were chosen.
Stripes had a constant overhead of 0.06. "Eager" promotes at 3.2 views instead of 6, with four times the half-life.

| Width | Warm below | Rebuild share | Warm reads | Disk ms per read | Fast tier |
| --- | --- | --- | --- | --- | --- |
| 9 | No warm tier | 11.99% | | 21.0 | 4.57% |
| 9 | 60 per hour | 8.13% | 43.0% | 31.3 | 0.37% |
| 9 | 4 per hour | 9.73% | 10.1% | 20.7 | 2.40% |
| 12 | No warm tier | 5.14% | | 11.8 | 14.09% |
| 12 | 60 per hour | 3.46% | 47.6% | 27.1 | 0.37% |
| 12 | 1 per hour | 4.07% | 5.5% | 11.7 | 7.29% |
| 12 | 1 per hour, eager | 3.87% | 5.6% | 11.5 | 7.32% |
| 15 | No warm tier | 3.98% | | 11.2 | 19.65% |
| 15 | 1 per hour, eager | 2.67% | 6.8% | 10.7 | 7.33% |

Width 12 divides the rebuilds by 2.3. At equal disk time, a warm tier divides them by a further 1.26, and on `flat` by only 1.02. It counts one seek per warm view, which is optimistic,
and the eager variant lets two scans and some prefetches promote a video. That does not justify a third kind of record. It does halve the fast tier, so reconsider it if flash becomes the limit.

### Second choice: 12 for the target fleet
Width 12 with a fast-tier budget of 15% has under half the rebuilds of width 9, about half the traffic between regions, and about 40% less disk time, within the same 1.9.
Width 15 removes another fifth of the rebuilds and has the lowest simulated cost. But it saves only 3 to 4% of the disk time, which is the scarce resource, and takes more on five of the eight workloads.
It also needs over a quarter more repair reads and peers, and its 0.444 leaves no margin under the limit of 0.45.

- The cost is flash. By calculation, each of 2,400 machines needs 2.0 TB of fast disks instead of 0.8 TB, and the stored bytes cost 19% more at the policy's prices. The cost in the first table includes that.
- A library with few views per video should raise `heat.half_life` together with the width.
- Kilobyte videos only lose from a wider stripe, so the standard mix and `dev up` stay at width 9.
- No running cluster has confirmed the rebuild share or the seeks at width 12.

## Confirmation on new seeds
The same command after the policy began to [price each stripe's width](storage-ratio-budget.md). Nothing was tuned. `standard` ran on seeds 8101 to 8105, and the others on 8101 and 8102.

| Workload | Rebuild share, %: 9 | 12 | 15 | Disk ms per read: 9 | 12 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| `standard` | 9.82 to 11.53 | **4.58 to 5.19** | 3.65 to 4.08 | 17.3 to 20.5 | 10.6 to 12.0 | 10.3 to 11.5 |
| `dense` | 12.01 to 13.17 | 4.88 to 5.39 | | 20.6 to 22.8 | 10.9 to 12.1 | |
| `fast-decay` | 7.75 | 3.52 to 3.56 | | 13.8 to 13.9 | 8.3 | |
| `volatile` | 8.45 to 8.58 | 3.76 to 3.78 | | 15.0 to 15.3 | 8.7 to 8.8 | |
| `slow-decay` | 12.73 to 12.91 | 5.98 | | 22.5 to 22.8 | 13.7 to 13.8 | |
| `crawled` | 18.69 to 18.71 | 13.51 to 13.55 | | 33.2 to 33.3 | 30.8 to 30.9 | |
| `flat` | 43.36 to 43.76 | 28.47 to 28.73 | | 74.8 to 75.7 | 63.3 to 64.0 | |
| `sparse` | 12.83 to 13.32 | 11.38 to 11.53 | | 25.7 to 26.6 | 29.5 to 29.8 | |

The choice stands. The worst seed is only 0.11 points under the target, and `sparse` still takes more disk time at width 12.
The simulator omits indexes. On a [running cluster](width-per-group.md#measured) they and the maps added about 0.002 to the ratio, which would cost 0.06 points by extrapolation.

## The small mix at width 12
`UP_FLAGS='--nodes-per-region 13 --set stripe.width=W' WARM_UP=62s DURATION=30s bench/mix.sh BINARY small 60000` at commit 062d561, on tmpfs, with the servers on 8 cores of an otherwise idle AMD EPYC guest.
The widths alternated three times, and the busiest node was killed in each run. **At 30 s these runs are too short to count as the standard mix.** No read failed, and 4.7% rebuilt.

| | Width 9 | Width 12 |
| --- | --- | --- |
| CPU per read, µs | 81.8, 74.1, 79.3 | 74.4, 76.4, 80.0 |
| Hot p99 in the worst region, ms | 9.7, 11.4, 16.1 | 8.0, 13.4, 13.7 |
| Cold p99 in the worst region, ms | 178, 211, 303 | 180, 258, 266 |
| Between regions, MB/s | 15, 14, 14 | 16, 16, 16 |

The expected rise in CPU, for 21 fragments per rebuild instead of 15, is smaller than the spread of the runs. Cold p99 exceeded its limit of 200 ms twice at each width, and the cause was not investigated.
The mix fixes its share of rebuilds, so it cannot show what a larger fast tier gains.

## A half-life for wide stripes
`sparse` took more disk time at width 12, because the idle timeout and the views that a promotion needs kept it from filling its budget. Both are promises in units of the half-life,
so the half-life is the one lever that changes neither. It was chosen on seed 9001, with two extra seeks per rebuild. Cells are the rebuild share and the disk ms per read.

| Half-life | `sparse`, 9 | `sparse`, 12 | `standard`, 9 | `standard`, 12 |
| --- | --- | --- | --- | --- |
| 2h | 13.88%, 27.6 | 11.74%, 30.3 | 10.69%, 18.9 | 4.80%, 11.1 |
| 3h | 13.64%, 27.4 | 9.71%, 25.9 | 10.75%, 19.0 | 4.68%, 10.9 |
| 4h | 13.50%, 27.2 | 8.45%, 23.1 | 10.82%, 19.1 | 4.62%, 10.7 |
| 8h | 13.56%, 27.4 | 7.42%, 21.0 | 11.58%, 20.4 | 4.65%, 10.8 |

The default is now 4h for a cluster that was created with a width of 11 or more. One default of 4h would cost width 9 only 1%, but would change the timing of every existing cluster.
Following the current upload width would give nodes different half-lives until each had restarted.

These are seeds 9101 and 9102, and up to 9105 for `standard`, on which nothing was tuned. A rebuild now takes [one extra seek](disk-queues.md).

| Workload | Rebuild share, %: 9 | 12 | Disk ms per read: 9 | 12 |
| --- | --- | --- | --- | --- |
| `standard` | 9.78 to 11.15 | 4.33 to 4.86 | 16.7 to 18.8 | 9.8 to 10.9 |
| `dense` | 10.44 to 10.89 | 4.49 to 4.56 | 17.2 to 17.9 | 9.6 to 9.8 |
| `fast-decay` | 8.08 to 8.11 | 3.43 to 3.63 | 13.8 to 13.8 | 7.8 to 8.2 |
| `volatile` | 8.86 to 8.97 | 3.63 to 3.86 | 15.0 to 15.2 | 8.2 to 8.7 |
| `slow-decay` | 13.61 to 13.68 | 5.91 to 6.34 | 22.8 to 23.0 | 13.1 to 14.0 |
| `crawled` | 19.15 to 19.26 | 13.43 to 13.65 | 32.5 to 32.6 | 29.5 to 30.0 |
| `flat` | 43.60 to 43.69 | 28.30 to 28.40 | 71.7 to 71.8 | 60.6 to 60.9 |
| `sparse` | 12.75 to 12.92 | 8.07 to 8.23 | 24.5 to 24.8 | 21.6 to 22.0 |

At width 15, which `init` never chooses, `sparse` still takes more disk time than at 9: 26.4 ms on seed 9101.
