# Stripe layout: cells per chunk, or one contiguous cell per fragment

## Problem
Each 256 KiB chunk is coded alone, so every range touches 15 disks, again for each span of up to 4 MiB.
If fragment `i` were the `i`th fifteenth of the video, an abandoned view would touch two or three. The
choice is stored in every fragment. It is bound by two targets: at most 0.45 cross-region bytes per
cold byte, and at most 1.1 times that with a region down.

## Options
All are in commit 5959ebe (`go run ./experiments/layout`), on fragments from the production codec.

- **Per chunk**, as today, with the production spans: 4 chunks, then up to each multiple of 16.
- **Contiguous, direct.** Five consecutive data cells and four parity cells per region. A view reads
  the cells that it needs. If one is lost, it decodes the video from 9 local and 6 remote cells.
- **Contiguous, hybrid.** The same, but a full view always decodes, so that only 6 cells are remote.

The run decodes and verifies 48 real-size videos of the load generator, from each region, healthy and
with either other region down. Disk operations are counted reads, the manifest included; bytes are
payload per requested byte. **The network is a model**: 80 ms and 1 Gbit/s, plus the measured time to
decode and verify on a shared machine. The mix has three full views for each abandoned one.

| Layout | View | Disk operations, healthy / region down | Cross-region, healthy / region down | First chunk p95, ms |
| --- | --- | --- | --- | --- |
| Per chunk | full | 56.3 / 56.3 | 0.400 / 0.400 | 86 / 88 |
| | first eighth | 21.3 / 21.3 | 0.457 / 0.457 | 83 / 85 |
| | **mix** | **47.6 / 47.6** | **0.402 / 0.402** | 85 / 88 |
| Direct | full | 17.0 / 19.4 | 0.667 / 0.400 | 82 / 92 |
| | first eighth | 4.9 / 11.3 | 0.762 / 1.447 | 82 / 93 |
| | **mix** | **14.0 / 17.4** | **0.670 / 0.442** | 82 / 92 |
| Hybrid | full | 17.0 / 19.4 | 0.400 / 0.400 | 82 / 92 |
| | first eighth | 4.9 / 11.3 | 0.762 / 1.447 | 82 / 92 |
| | **mix** | **14.0 / 17.4** | **0.414 / 0.442** | 82 / 92 |

An eighth is rounded up to whole chunks, which is why 0.40 becomes 0.457. Per-chunk figures are equal in
all regions. Contiguous ones depend on where the first cells are, which a real design would rotate by video:

| Contiguous, viewer's region | Eighth: disk operations | Eighth: cross-region | First chunk p50, ms |
| --- | --- | --- | --- |
| The one with the first cells | 4.9 / 4.9 | 0 / 0 | under 1 |
| Either other one | 4.9 / 14.5 | 1.14 / 2.17 | 82 / 87 |

The largest decode buffer was 4.2 MB with cells per chunk, and 51.2 MB, the whole video, for contiguous cells.

## Wrong guess
Contiguous cells were expected to fail the traffic target outright. Direct reads do. The hybrid meets
both targets on the mix (0.442, and 1.07 times), with 3.4 times fewer disk operations, and a third of
its views start without a round trip.

## Choice: cells per chunk
- The hybrid passes only because abandoned views are 4% of the mix's bytes. On those views it moves 0.76
  bytes per byte, and 1.9 times that with a region down. By arithmetic on the table, it exceeds 0.45 with a
  region down once 30% of the views are abandoned, and 1.1 times at 35%. Feeds prefetch many clips that are never watched.
- It must know at the start that a view will be full. A player that asks for `bytes=0-` and disconnects
  would cost 0.4 of the whole video, or 3.2 per byte of an eighth (arithmetic).
- It holds a whole video in memory per full view, where a stream now holds at most 12 MiB.

The price is 3.4 times the disk operations. That does not need a new format: a fragment's cells are
already contiguous on disk, and a holder could read ahead once for the rest of a view. That is now built: see
[first-chunk.md](first-chunk.md#one-disk-read-per-holder). It took a view from 50.6 device reads to about 19.
A [later run](first-chunk.md#measured-again-with-one-round-trip-less) of full views counted 19.0 to 21.3, of which about 1.2 occur without any view, at 1.858 stored bytes per byte.

## Considered later, and not chosen: packing many videos into one stripe
A stripe of many videos, with a code that needs only two holders per read, would by calculation cost 7 disk
reads per view. Its other promise was fewer messages. A stand-in with that message count (`stripe.width=3`, no
relay) made the standard mix only 11% cheaper: 60 to 61 µs per read against 65 to 71. And a delete could
no longer erase its own records: by calculation, deletes would rewrite 0.6 to 3.2 times the ingest. These figures
are from the analysis that proposed it, and were not measured again.
