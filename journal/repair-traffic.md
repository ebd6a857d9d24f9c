# Repair traffic: whole fragments, or verified partial sums

## Problem
Repair decodes the video from 8 local and 7 remote fragments, verifies it against the ID, and encodes it
again. Refilling a machine of 18.75 TB thus moves 131 TB between regions (arithmetic).

A lost fragment is a linear combination of any 15 others, so a remote relay could add up its 7 terms and
send one. But the ID authenticates chunks, not cells. The result cannot be checked against it without the
whole video, and a wrong fragment would be stored under a valid checksum.

## Options
All are in commit 5959ebe (`go run ./experiments/partialsum`), on fragments from the production codec.

- **Whole fragments:** the production `Decode`, then `AppendChunk`.
- **Unverified sums.**
- **Two sums:** one from each remote region; the results must be equal. It needs all three regions.
- **Sums with signatures.** Each holder folds its fragment into 32 bytes, by a random linear function
  that is drawn per repair. That commutes with the code, so the signatures of a stripe form a stripe.
  The repairer checks that those of its result, of the 15 sources and of one more fragment lie on one
  codeword. Seventeen symbols of a code of dimension 15 expose any two wrong ones. A signature misses an
  error with a probability of at most (3/255)^4, or 2 in 100 million.

Bytes are counted payload. CPU is that of all participants, without disks, TLS or messages: the range of
three alternating runs on one core of a shared machine. Half of the fault trials change a byte of a source
after its checksum would have passed, and half flip a bit of each partial sum (whole fragments have none).

| Method | Cross-region per repaired byte, 8.3 MB / 8.3 KB | CPU ns per repaired byte, 8.3 MB | The same, 8.3 KB | Fragments read | Wrong results in 20,120 trials |
| --- | --- | --- | --- | --- | --- |
| Whole fragments | 7.00 / 7.00 | 14.0 to 15.4 | 27 to 36 | 15 | 0 |
| Unverified sums | 1.00 / 1.00 | 0.5 to 0.6 | 0.9 to 1.0 | 15 | 20,120 |
| Two sums | 2.00 / 2.00 | 1.1 to 1.6 | 1.8 to 2.0 | 22 | 20 |
| Sums with signatures | 1.0005 / 1.46 | 2.0 to 2.5 | 69 to 80 | 16 | 0 |

The 20 are all on small videos, and match the 18 expected cases of both 554-byte sums getting the same flip.
Signatures are slow on small fragments, probably because their last stage works on 8-byte blocks.

On a local cluster of 39 nodes, refilling one wiped node (4,163 fragments, 27.1 MB) sent 7.37 bytes across
regions per repaired byte, inventories and TLS included (one run).

## Choice
Partial sums, with a simpler check than signatures. Sixteen sources give two combinations for the lost fragment: one without the highest source, and one without the lowest.
The code is MDS, so their coefficients differ for every source, and one wrong source or sum makes the results differ. The remote relay sends its half of the first, and only the digest of its half of the second:
the repairer can derive those bytes from its result and the local half. That costs 32 bytes, needs no random folding, and asks nothing new of the holders, so they may run release 0.2.0.
A property test changes one byte of each kind of input, and expects a refusal.

- The check proves that a fragment is consistent with its stripe, not with the ID. That is enough because the encoder proved the stripe. Two wrong sources pass only if their errors cancel at every byte.
- A failed check does not name the wrong fragment, so decoding remains as the fallback.
- Decoding also remains for a lost region, where it moves 15/9 = 1.67 bytes per repaired byte and sums 16/9. Videos of one chunk use sums even then, because a relay reads a whole batch with one call per holder.
- The local half has a relay too. At 160 MiB/s the repairer would otherwise receive 11 Gbit/s from its neighbors; now it receives three bytes per repaired byte (arithmetic).
- The start shard is one more output of the same sums, so it is verified too.
- Inspecting 18 remote holders cost 1,440 bytes of IDs for a fragment of 554 (arithmetic). Holders whose summaries are complete are no longer asked.

## Measured
Thirty local nodes on tmpfs, 80 ms between regions, with four capacity volumes each (0.2.0: one). Single runs. The bytes include everything that the cluster sent meanwhile.

| Case | 0.2.0 | Partial sums |
| --- | --- | --- |
| One wiped node, 200 real-size videos | 7.08 | 1.04 |
| The same with 40 videos, and 26 of the nodes on 0.2.0 | | 1.06 |
| One wiped node, 6,000 and 24,000 small videos | 13.2 for 6,000 | 1.73 and 1.37; 1.25 for each further byte |
| A wiped region, 100 real-size videos, which are decoded | Not run | 2.22 |
| A region returns and lacks 60 real-size hot videos: bytes per byte of video | 1.95 | 1.14 |

The small case has a fixed 1.4 MB, probably the restart's handshakes and summaries. In the wiped region, ten nodes started together on a backlog of under a second's budget, and decoded 134 times for 100 videos.

## The rate
`bench/refill.sh BINARY real 1000` wipes one of 30 local nodes under 200 hot reads a second. All nodes shared 16 cores of a host that other work loaded, and the time includes the first comparison.

| Run | Rate | Hot p99 in the worst window | 2.9 TB and 23 TB (extrapolation) |
| --- | --- | --- | --- |
| 1, with a generator lag of 39 ms at p99 | 50 MB/s | 96 ms | 16 and 129 hours |
| 2, with a lag of 8 ms | 85 MB/s | 17 ms | 9.5 and 75 hours |

A machine in 48 hours needs 133 MB/s, which the default limit of 168 MB/s allows and these runs do not show. The cluster used 63 CPU-seconds in the second run, so the shared cores are the likely bound. Separate machines were not tried.

## A returning region
Both primaries fetched each video from another region. The first attempt ordered the calls at their senders, in repair and in the handoff. It still fetched twice in 12 of 20 simulated runs,
because a sender may see the second primary return before the first. The second primary now asks the first itself, whoever made the request.

## The first node of a wiped region
It has no local source, so one sum and seven whole fragments crossed for each repaired one. The second relay now runs in the third region when that is cheaper, and returns its sum and its control sum.
No message changed. In the simulation at width 9, 3.25 bytes cross per repaired byte, with start shards, instead of a calculated 8.

## Promoted replicas
A drain sent them at once, beside the limiter. They now wait for it in batches of 1 MiB. The new primary also restores pinned replicas by itself, which would add its own limit to the sender's,
so it leaves them to the previous holder while that one responds.
