# The slowest 1% of small uploads

## Problem

[On 42 machines](tail-on-machines.md), upload p99 was 393 to 438 ms with one build and 500 to 512 with the next, at the same median. The later build avoids a slow forwarder, so that was the suspect.

## The forwarder is not the cause

Each cell is one **simulated** run of 1,000 uploads of 8 KB, on 10 nodes per region. Two of each region are slow, and the gateways know which. A p99 rests on ten uploads, so small differences are noise.

| p50; p99 in ms | All nodes stall for 8 ms in 88, and the slow ones for 25 in 50 | The same, three times as long | Only the slow ones are starved |
| --- | --- | --- | --- |
| The earlier build's forwarder | 197; 294 | 205; 395 | 190; 358 |
| No slow forwarder | 197; 297 | 203; 343 | 190; 321 |
| The earlier forwarder, and another group if the upload needs a slow target | 194; 270 | 200; 411 | 190; 307 |
| **Both** | 195; **252** | 199; **310** | 190; **267** |

Avoiding a slow forwarder causes up to twice as many calls of `AwaitWrite`. Their round trip overlaps the slow target's stall, so it adds nothing to the tail.
The last row was kept, with four draws instead of the eight of these runs. A node that stays slow then gets fewer new videos.

## The cause is a dial

A later run of `e5dbb071` on 390 nodes kept its histograms. Its 9,211 uploads had two modes:

| Latency, ms | Under 240 | 240 to 320 | 320 to 380 | 380 to 420 | 420 to 500 | Above |
| --- | --- | --- | --- | --- | --- | --- |
| Share of uploads | 91.1% | 7.0% | 0.6% | 0.1% | **0.9%** | 0.3% |

A small upload takes two round trips between regions: the check of its targets, and the write. The second mode is at five, which is what the code needs for a group whose targets are not connected: TCP, TLS and a ping come first.
At half the rate, both modes were about 30 ms earlier. So p99 lies in one mode or between the two, depending on whether about 1% of the uploads dial.

Uploads leave their cell once the map has measured gateway weights, and that run's leader had changed them three times. **Wrong guess:** the weights of the free space. With equal disks they send no upload to another cell, at 240 to 2,400 nodes.
Each of the two builds had its own cluster, and so its own weights. That would explain the difference between them, but those maps were not kept.

| Option | Outcome |
| --- | --- |
| **A gateway connects in the background to the cells that its uploads go to, if those are at most three** | Kept. It costs 32 connections per node for each such cell of 16 nodes per region |
| Store the video in the gateway's own cell while the dial runs | Not built. A quiet gateway would never follow the weights |
| Let the first ping count as the check | Not built. It saves one round trip of three |

## Result: the gain is not shown

Nodes on loopback addresses do not connect ahead, so only separate machines can show it, and no such run has alternated the two builds.
One run of `0ef6af80` on 2,400 nodes had an upload p99 of 467 to 533 ms, at a median of 217. One machine's network was saturated throughout.

| Latency, ms | Under 240 | 240 to 320 | 320 to 380 | 380 to 420 | 420 to 500 | Above |
| --- | --- | --- | --- | --- | --- | --- |
| Share of 49,900 uploads | 76.6% | 16.6% | 3.5% | 1.0% | 1.1% | 1.3% |

That tail falls almost steadily, without the gap before 420 ms. It is so heavy that it could hide a second mode of half the former size.
