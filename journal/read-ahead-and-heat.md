# Reading ahead, and counting heat, only for what is watched

## Read-ahead

The resolver rounded every lookahead up to 4 MiB, and took a forward seek for progress. Slow viewers who left wasted most of it, and an open-ended seek waited behind the previous one's.

The lookahead is now one second at the view's measured rate, at most four times what the view has taken, and rounded down to 1 MiB while it is short.
A slow viewer gets none: the 256 KiB in its socket's buffer outlast a round trip. A fast one reaches the same 8 MiB in the same two round trips, as 1 + 7 instead of 4 + 4.

| Measured on one machine | Before | After | Least |
| --- | --- | --- | --- |
| Cross-region bytes per watched byte, viewers at 1 to 4 Mbit/s who leave after a mean of 4 s, width 9 | 1.16 in 0.6.0, and 1.26 with heads alone | 0.64 and 0.63 | About 0.33 |
| The same at width 12 | 1.29 | 0.69 | About 0.35 |
| The longest wait of such a view after its header, p99 | 1 to 2 ms | 1 ms | |
| A whole fast view in slices, p50, width 12 | 211 ms | 218 ms | |
| Ten open-ended seeks on links of 40 Mbit/s, against seeks with an end: bytes; mean time | 11 times; up to 1.5 s against 0.14 | 3.4 times; 0.23 s against 0.13 | 1 |

Each figure of slow viewers is one run of about 210 views of `coldtier slow-viewers`. The remaining waste is the socket buffers, about 0.4 MB, and half of the gateway's range of 1 MiB.
Ranges of 512 KiB for a stalled client would save about 0.05 by arithmetic, and double the messages.

- **Wrong guess:** that only requests of up to 2 MiB need to be fetched at once. A range of 4 MiB then took two rebuilds in sequence, and two hedges beside a silent holder. A range of up to 4 MiB that names its end, or starts late, is now one fetch.
- **The price:** the first range of a fast view is 1 MiB, so 8.3 MB take three rebuilds instead of two. With the head in place of nine start shards, that is 47 calls instead of 40 at width 9. The CPU time per view did not show it: 52 to 90 ms against 73 to 86.
- One position per video was not enough without the rounding: two viewers reset each other's rate. The resolver follows four.
- A seek cancels the video's flights that nobody waits for. A disconnect does not, because it is noticed up to 3 s late, and looks like a canceled hedge.
- A view that continues after a prefetch waits one round trip for its first slice, about 100 ms, while it plays the 256 KiB that it has. That is no longer than with start shards.

## Heat

A gateway counted every byte that entered a socket. Three scans of a fragmented MP4 promoted it, and so did 100 abandoned prefetches behind HAProxy.

| Option for an abandoned response | Result |
| --- | --- |
| Subtract the socket's unsent bytes | They are gone after a reset, and the proxy's buffers are the larger part |
| Count only the bytes after the first stall | A proxy's buffer grows after that stall |
| Subtract a fixed 4 MiB | A slow viewer who leaves then counts as a prefetch |
| **At most 1 MiB per second of progress, or all but 8 MiB** | Buffers fill at once, and viewers keep reading. The 100 prefetches count as 3.1 views, which is their 1/32 each |

For repeated bytes, a high-water mark per video failed: a scan skips forward beyond what was sent, and then returns to the start, so three scans counted as 5.9 views.
A bitmap of 64 parts gives 3.00. It applies only to requests for the rest of a video, because the slices of concurrent viewers overlap. It has no viewer's identity, which a proxy hides anyway.

Its limits: concurrent viewers who seek in one video through one gateway share a bitmap until the next start, and a proxy that downloads a whole response for nobody still counts as a view.

## The longer read-ahead caused more hedges

`TestThirtyNodes` failed once on a busy machine, with 0.4545 bytes between regions per cold byte against its limit of 0.45. Without hedges the ratio is 0.389.
A log of every extra shard request showed the cause. A fast view now starts chunks 4 to 15 and 16 to 31 together, so 4.4 MB of local replies queue at the resolver.
The last three of each range were late by 20 to 70 ms, and were replaced from another region, although no remote shard could have arrived yet.

Eight clusters shared 32 cores, and each read four cold videos through each of eight nodes. Each row is one such run.

| Build | Samples with hedges, of 64 | Highest ratio |
| --- | --- | --- |
| Release 0.6.0 | 14 | 0.453 |
| With the new read-ahead | At least 22 | 0.529 |
| A range of over 1 MiB waits one remote round trip for its local holders | 0 | 0.390 |

The last is shipped. A holder that answers pings but not reads now delays such a range by up to one round trip instead of 20 ms. Starts, slices of 1 MiB and silent holders are treated as before.
A first guess was that hedges start when the count of late replies falls back to three. Remembering that the count had been higher changed little: 5 of 40 samples still had extra bytes, against 6 of 40.
