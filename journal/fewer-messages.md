# Fewer messages between nodes

## Problem

At full size the network takes as much CPU time as the nodes. On 390 nodes, half the load took 31 cores instead of 35, although no periodic task had over 2.3% of their profile.
Many messages are sent per second, and not per read: the batches of shard reads, heat reports, and the watch of the links. The target was 1.2 messages per read among 240 nodes.

## Results

240 nodes in five cells shared a 32-core guest with the generator, at 48,000 small reads/s. A temporary build counted received frames for 12 s, after a warm-up of 36 s, and then again with steered reads. No mix was steady yet.
The first two rows alternated three times. The last is two later runs on another guest; a third failed while the host withheld 1,546 s of CPU time.

| Build | Messages per read | Steered | TCP segments, the client's included; steered | µs per read; steered | Cold p99, ms |
| --- | --- | --- | --- | --- | --- |
| `e5dbb071` | 1.73 | 1.18 to 1.19 | 5.7; 5.2 | 219, 222, 238; 207, 208, 214 | 156 to 168 |
| The first four changes below | 1.41 | 0.89 to 0.90 | 5.2; 4.7 | 209, 210, 212; 199, 200, 200 | 154 to 156 |
| **All five** | **1.31 to 1.32** | **0.89 to 0.90** | 5.1; 4.7 | 208, 217; 200, 205 | 154, 158 |

**The target is met only with steered reads.** Each change affects other frames, so the census separates their gains:

| Change | Frames | Messages per read, before; after | Cost |
| --- | --- | --- | --- |
| In a cluster of several cells, a node sends its heat to one aggregator of its cell | `ReportHeat` | 0.186; 0.022 | Heat of its own cell arrives up to an interval later. Reports no longer time each neighbor. An aggregator's crash loses a second or two of its cell's views |
| A period's local shard reads leave together from three rebuilds on, if the disks are fast | `ReadShards` | 0.48; 0.38 | A slow local holder is found later |
| A request from a region counts as a sign of its link | `Ping` | 0.066; 0.028 | None found |
| A ping is deferred while its peer shows on another connection that it runs. That rule existed, but applied only when a call began | Pings and pongs | 0.128; 0.117 | None found |
| A gateway takes the round trip between regions from its own cell | Pings and pongs | 0.117; 0.015 | None found |

**The last was a bug.** A gateway has no connection to the remote holders of another cell, and took their round trip as 0. So it pinged the resolver 20 ms into every such cold read.
It also counted the round trip as that resolver's delay, and as its own in the admission of cold views. The simulation knows every round trip, and a cluster of 48 nodes has one cell, so neither showed it.
Counting the method of the call behind each ping did: there was more than one per cold read among 240 nodes, and almost none among 30.

A busy cell divides its heat among several aggregators, so that none reaches the bound of its table. Only a test has done that.

**Wrong guesses.** That the pings came from rebuilds which slightly outlast their expected time, as [an earlier attempt](slow-peers.md#messages-between-nodes) assumed.
And that the region's median read time identifies slow disks: it starts at 10 ms, so the first version repeated the [regression on slow disks](slow-peers.md#slow-disks) in two of six seeds. Unmeasured disks now count as slow.

## What remains

| Messages per read | | What would remove them |
| --- | --- | --- |
| `ReadChunks` | 0.61 | Steering, which leaves 0.15 |
| `ReadShards` | 0.38 | One remote batch per period would save 0.11 by calculation, and so meet the target. It would add up to 28 ms to a cold read, which already misses its limit at full size |
| Uploads and demotions | About 0.19 | Longer periods of demotion, which follow the half-life of 2 s here |
| Heat | 0.02 | Reports without a response would now save only 0.01 |

A gateway cannot skip the owner, because only a candidate knows that a video is cold.

## A starved resolver that tells its cell

Commit `72f6a3b7` built this. After two timers that ran 15 ms late, a node pinged its cell's nodes in its region, whose rotation skipped it for a second.
A flag on its shard reads would need no message, but would arrive after the period that it should save.

48 nodes had 7 cores at 24,000 reads/s, with `--slow-share 0.2`. The builds alternated, for 45 s each.

| Seed | Cold p99: without; with | p99.9 | Hedged cold reads, of 54,000 | µs per read |
| --- | --- | --- | --- | --- |
| 1 | 156; 154 ms | 299; 287 ms | 319; 283 | 133; 134 |
| 2 | 160; 156 | 303; 287 | 376; 351 | 125; 126 |
| 3, with the host busy during the second run | 154; 270 | 279; 410 | 294; 865 | 122; 182 |

**It was removed.** In the two undisturbed pairs its latencies lie within the range of the runs without it, whose p99 is already that of healthy nodes.
