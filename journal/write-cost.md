# The cost of an upload and its demotion

## Problem

Upload and demotion were a fifth of the real-size mix, at about an eighth of their roofline. The target was half the CPU time per video, at both sizes.
**It is missed:** the gain is 30% at 8.3 MB and 10% at 8.3 KB.

## What one video does

At width 9, from its upload to its last unlinked replica. Bytes are in multiples of the video. The rows with "by design" are counted from the code.

| | 8.3 MB, 0.2.0 | Now | 8.3 KB, 0.2.0 | Now | Needed for |
| --- | --- | --- | --- | --- | --- |
| Bytes hashed, by design | 10 | 10 | 10 | 10 | The ID, six targets' checks against it, and three encoders' |
| Reed-Solomon passes, by design | 6 | 6 | 6 | 6 | Each region's encoding and its proof |
| Bytes written, by design | 7.85 | 7.85 | 7.8 | 7.8 | Six replicas and the stripe. Small ones are also compacted |
| Bytes read, by design | 4.85 | 4.85 | 4.8 | 4.8 | Three encoders, and the verification before a release |
| Bytes sent through TLS, by design | about 7.5 | the same | about 7.4 | the same | Every stored byte, once |
| Calls, by design | 198, and 72 per batch | the same | 6, and about 140 per batch | the same | |
| Fsyncs of segments | 38 to 40 | 39 to 40 | 7.9 | 8.3 | Six replicas; fragments, markers and drops per batch |
| Log lines | 4 | 4 to 6 | 0.3 | 0.3 | One per holder and batch, for each deletion |
| Allocations | 17,600 | 14,200 | 1,000 | 875 | |
| Bytes allocated | 197 MB | 5 MB | 404 KB | 182 KB | |
| Policy evaluations of an unwatched replica before it is due, by design, at the default half-life | 1,440 | 15 | 1,440 | 15 | |
| **CPU time** | 356, 319, 359 ms | **251, 249, 274 ms** | 3.90, 3.97, 3.92 ms | **3.51, 3.44, 3.70 ms** | |

CPU time, allocations and fsyncs are from three alternating runs of `84f4a81` and `4143952`, with 30 nodes on 12 cores of an idle AMD EPYC guest, on tmpfs.
They include the idle nodes, and the same period's changes to the transport and the store.

```sh
go test -tags external ./test/e2e -run '^$' -bench UploadAndDemotion -benchtime 5s
```

## Changes

Every digest, read and fsync serves a guard, so only copies, allocations and scans could go. No change was timed alone on an idle machine:
its own gain is a count, or a share of a profile from a loaded one.

| Change | Alone, at real size |
| --- | --- |
| Chunks travel in pooled buffers, and replies drive a transfer without goroutines per chunk | With the transport's buffers, 181 to 127 MB allocated per video |
| Digests reuse their hasher, which has 18 KB | 7% of the bytes then allocated |
| A start shard is stored without a join | 9% of them |
| Stripes in a pool with size classes | **Failed.** Videos of any size, seconds apart, missed it, and page faults were 20% of the profile |
| One kept buffer per encoder | 26 to 15 MB allocated per video of mixed sizes, and page faults fell to 9%, although in a longer run |
| reedsolomon 1.15.0 | 1.14.2 used AVX2 in place of GFNI above ten data shards. Encoding 4 MiB took 6.7 instead of 10.1 ms in one loaded run |
| Data shards are read from the chunk itself | One copy less per encoding; not measured |
| A replica waits in a calendar queue until its predicted release | **Nothing in the small mix:** at a half-life of 2 s the scan was 0.5% before and after. It is kept for the default half-life |

## What remains

The real-size profile is flat: file writes 14% and unlinking 5%, nearly all of it the kernel's page handling; TCP 15%; AES-GCM 10%; wake-ups and
the runtime's monitor about 20%; page faults 9%; reads 6%; BLAKE3 5%; copies 5%. The small one follows its ten calls per video: socket writes
are 19%, and the scheduler 20%. In a steady small mix, the frames of upload, demotion, promotion and repair together were 8.5%.

| Option | Estimate | Why not |
| --- | --- | --- |
| Reuse a released replica's file | A fifth at real size | Its pages are still cached only if time is compressed, and it complicates erasure |
| Four chunks per call | A tenth at real size | Four times the memory per stalled upload |
| Verify fragments as they are written | 27 calls and 1.8 reads less | The verification must follow the lease that it justifies |
| One region coordinates a cell, in larger batches | One call in ten at the small size | Its queue would vary far more |
| A longer batch period | Up to two calls in ten at the small size | Nothing in a deployment, where the period is already at its cap |

## A flat queue

A node started a batch after a random spacing, so the cluster's queue was a sum of 30 independent sawtooths. Each node now has a fixed phase,
and the phases are evenly spread. At 100 uploads a second, the queue's standard deviation fell from 11% to 5% of its mean, in one run each.
With a node killed, its mean was 2,316 before and 2,199, 2,373, 2,310 and 2,380 in the next four quarters of a minute; with one paused, 2,525 and then 2,546, 2,375, 2,380 and 2,510.
Two single samples can still differ by more than 10%: a saturated mix with a paused node went from 5,942 to 6,935, while it demoted 16,684 videos for 16,125 uploads.

## The storage ratio

The test measured 1.8675 against a target of 1.86, and start shards were blamed. They take 0.0505, and a local start without any one of nine holders
needs at least 15 × 9/8 shards per region, so their 17 cannot be fewer. With 15, the ratio would fall by 0.013, and every slow holder would cost a round trip.

The excess was the files of 30 empty nodes, 55 KB each, beside only 199 MB of video. Without them the test measures **1.8573**, and with them about 1.866.
It now limits the two apart. A library of 600 videos [measured](first-chunk.md) 1.858 with every file.
