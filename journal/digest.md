# Chunk digest

## Problem
Every chunk is hashed at upload, before it is encoded, and whenever it enters a cache. The digest is
part of the video ID, so the algorithm is permanent; the library is not. The measure is CPU time,
because the goal is reads per core.

## Options
CPU microseconds per digest (user plus kernel), median of five alternating runs of 60 MB each. AMD EPYC
guest with SHA-NI and AVX-512, shared with other work. The runs of one cell differ by up to 13%.

| Input | `crypto/sha256` | `zeebo/blake3` 0.2.4 | `lukechampine.com/blake3` 1.5.2 | The same, in 32 KiB writes |
| --- | --- | --- | --- | --- |
| 2,000 B | **1.35** | 4.87 | 3.65 | 3.68 |
| 8,000 B | 5.19 | **3.65** | 3.77 | 3.82 |
| 8,300 B | 5.30 | 3.63 | **2.69** | 2.74 |
| 60,000 B | 38.0 | 22.2 | **11.4** | 11.6 |
| 256 KiB | 167 | 86.6 | **41.0** | 43.2 |
| 256 KiB, four cores available | 171 | 88.5 | 76.2 | **53.8** |
| 8,000 B, AVX-512 disabled | 5.25 | **3.72** | 4.93 | 4.98 |
| 256 KiB, AVX-512 disabled | 168 | **87.3** | 91.6 | 95.4 |

All rows but one ran on one core. Inputs up to 64 KiB take the same path in the last two columns.

- SHA-256 wins only on the smallest inputs, by 2 µs, and costs four times as much on a full chunk.
- The first version used `zeebo/blake3`. The suspicion was that the other library's higher throughput
  came only from its goroutines. That was wrong: on one core its AVX-512 code takes half the CPU.
- The goroutines do cost. With four cores available, `Sum256` of a chunk rises from 41 to 76 µs. The
  library starts none for a write of 32 KiB, which avoids most of that rise.

## Choice
BLAKE3-256 from `lukechampine.com/blake3`, with inputs above 64 KiB written in parts of 32 KiB. Without
AVX-512 it costs 9% more than `zeebo/blake3` on a chunk, and 1.3 µs more at 8,000 B. Both libraries
give the same digests, which `TestGoldenDigests` checks, so no ID changed.

`go test ./internal/core/videoid -run '^$' -bench ComputeDigest` times the current code.
