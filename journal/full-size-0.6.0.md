# Release 0.6.0 at full size: where the time goes

## Question

The target is a hot p99 of 50 ms at 600,000 reads/s on 2,400 nodes, and no run has reached it. [An earlier entry](hot-tail-on-machines.md) attributed the hot tail to the machines, and stopped there.
A large fleet always has slow machines, so the questions are where the time goes at that size, and whether the product can avoid those machines.

## Method

Commit `d12a6898` ran on virtual machines of shared hosts, whose processors differ by up to a factor of 2. Regions were 80 ms apart, videos had a mean of 8 KB, `heat.half_life` was 2 s, and each cache had 64 MiB.
A single-threaded tunnel on each machine's own cores carried its traffic. No read of any run returned a wrong byte or a `404`.

An experimental generator had two more rules. With **choice**, it compared three random nodes by their machines' mean latency and silence. With a **hedge**, it repeated every read that was 20 ms old.
A generator counts as **lagging** if its own delay exceeded 10 ms at p99.

## 2,400 nodes

The nodes shared 180 machines of 6 cores, and the load came from 60 generators of 4 cores. **Each row is one run, and no mix held its limits.**
Percentages are of the mean server's cores. "Network" is the busy time outside the nodes, which is mostly the tunnel and the kernel, and "steal" is the time that the host withheld.

| Phase | Limit | Half; 90%; all finished | Nodes: user + system | Network | Disk | Steal | Idle | Cause of the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start | Not measured | 3.2; 4.8; 6.2 s | | | | | | Unknown |
| Upload of 615,000 videos, with no delay between regions | Not measured | 26; 53; 59 s | 16 + 13% | 13% | 4% | 25% | 30% | One region's generators took 42 to 59 s, and the others 23 to 29. The reason is unknown |
| Demotion of those, from the first upload | Not measured | 84; 87; 101 s | 11 + 8% | 8% | 2% | 24% | 48% | Unknown |
| A: 600,000 reads/s, each with a random combination of the rules, and a machine killed | 18 to 21 cores, against 347 used | 60 s by schedule | 19 + 13% | 28% | 3% | 17% | 20% | Slow machines |
| B: both rules, a viral ramp to 200,000 reads/s, and another machine paused | 22 to 26, against 301 | 60 s | 17 + 12% | 28% | 4% | 16% | 22% | Slow machines |
| C: 400,000 reads/s in two regions, with the third cut off for 30 s | 12 to 14, against 248 | 60 s | 16 + 11% | 25% | 3% | 19% | 27% | Slow machines |

The limit multiplies the rate by the 30 to 36 µs per read that `bench/floor` takes on busy cores. These processes were nearly idle, so their real floor is higher, and it has not been measured.

| Run | Hot p50 | Hot p99, without lagging generators | Cold p50; p99, without them | Lagging | Failed reads | Demotions per upload |
| --- | --- | --- | --- | --- | --- | --- |
| A, neither rule | 48 ms | 1,050 ms | 425 ms; over 1% failed | 23 of 60 | 1.2% over all rules, of which nine tenths were unsent | 0.39 |
| A, both rules | 30 | 175 | 350; 2,575 | | | |
| B | 25 | 105 | 250; 675 | 27 of 60 | 1.8%, almost all unsent | 1.58, from the backlog |
| C | 17 | 75 | 195; 575 | 15 of 40 | 0.15%, almost all unsent | 1.56, from the backlog |

- The machines' networks were saturated. In A and B a hot read spent 72 to 75 ms there, and 2 to 10 ms in its node's queue. Hedges added about a fifth to the requests of A, so its first row overstates the latency of the product alone.
- The worst tenth of the servers lost at least 2.1 cores to their hosts, and were the slowest peer in 27% of the logged slow reads.
- Demotion fell behind: in A its queue rose from 164,000 to 547,000 replicas, and releases failed with `stripe_not_durable`. The three runs logged `peer is down` 864,000 times, the cut included.

## 390 nodes, at the same load per machine

Thirty machines of 4 cores served 100,000 reads/s from 12 generators. Half of the cold videos asked for three spare shards. In one run of 60 s, each read drew its rule:

| Rule | Hot p99 | Including the one lagging generator | Cold p99; with spare shards | Hot reads hedged |
| --- | --- | --- | --- | --- |
| Neither | 150 ms | 170 ms | 550; 525 ms | |
| Choice | 49 | 80 | 425; 400 | |
| Hedge | 58 | 90 | 450; 400 | 22% |
| Both | 34 | 65 | 425; 350 | 8% |

Three alternating runs of 30 s:

| Rule | Hot p99 | Including all generators | Lagging, of 12 | Cold p99 with spare shards |
| --- | --- | --- | --- | --- |
| Neither | 115, 125, 135 ms | 115, 250, 135 ms | 0, 4, 0 | 425, 475, 525 ms |
| Both | 35, 39, 32 | 325, 125, 41 | 2, 6, 1 | 325, 300, 350 |

The experiment had three defects that a shipped client must not have. Hedges made a starved generator slower, up to 900 ms. Nearly every cold read was hedged, which doubled its heat. And the generator knew from its schedule which reads were hot.
Cold reads of over 500 ms waited for peers, usually for a single one that took at least 300 ms. Spare shards help with neither a slow candidate nor a slow resolver.

## One machine

With 240 nodes on 32 idle cores, at 200 reads/s each, a read of the small mix cost 223 to 229 µs, 5.6 TCP segments and 1.65 messages between nodes. Three runs agreed within 1%.
Those messages were 0.76 requests, their responses, and 0.13 pings and pongs. The most frequent requests were `ReadChunks` (0.28), `ReadShards` (0.24), `ReportHeat` (0.09), `Ping` and `PutFragments` (0.03 each), and `Inspect` (0.02).

With a changing fifth of 48 nodes starved of CPU time and one killed, hot p99 was 36 to 46 ms by window, and cold p99 356 ms. The control had 7 to 8 and 154 ms. Each is one run.
On 8 healthy cores, the standard mix held 132,000 reads/s in three runs of three, at 49 to 51 µs per read. SeaweedFS 4.18, in alternation, peaked at 7,400 to 7,500 hot reads/s per core.

## Decisions

1. The earlier conclusion was wrong: the hot tail can be removed, by a client that chooses and hedges.
2. The cold tail and demotion need the same choices inside the nodes.
3. A valid run at full size needs fewer messages per read, and fewer nodes per machine.
