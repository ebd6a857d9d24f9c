# Hot serving: the HTTP server, system calls and sendfile

## Problem

Most reads are cache hits, so their CPU cost sets reads per core. The targets were 1.1 times nginx's CPU per small read and, for real-size videos, 90% of bare sendfile and 1.5 times nginx in bytes per CPU-second.

The floor for a small read is one receive, one send and a share of one `epoll_wait`. On loopback the send also runs the client's TCP input. A bare Go loop that does nothing else costs 12 to 15 µs.

## Method

`internal/api/gateway/gatewaybench` (last in commit `1c79045`; `bench/` has replaced it) ran the gateway over a real cache with no cluster, beside nginx 1.22 and the bare loop. Servers have 4 cores and the client 8 others. Reads are Zipf 1.0, one in four asks for the first eighth, and every byte is compared. Servers alternate; figures are the median (minimum-maximum) of 3 to 9 runs of 1 to 2 s. CPU is the scheduler's run time of all server threads.

The machine is a 32-core AMD EPYC guest (Linux 7.3, BBR) that was **shared with other heavy work**. Compare figures only inside one table.

| Regime | Flags | Description |
| --- | --- | --- |
| saturated | none | one process, 256 connections, closed loop, mean 8.3 KB |
| shared | `-processes 30 -connections 960 -rate 40000 -miss-share 0.1` | 30 processes on the 4 cores. A tenth of the gateway's reads sleep 1 to 100 ms, as a simulated miss; nginx has no misses. |
| real size | `-real-size -connections 32` | 24 videos of 2 MB and more, closed loop |

## Result

| | Gateway | nginx | Bare Go | Gateway / nginx |
| --- | --- | --- | --- | --- |
| saturated, CPU µs per read | 16.1 (14.5-17.0) | 14.6 (13.9-16.2) | 13.6 (12.9-14.4) | 1.10; 0.98 in the series before it |
| shared, CPU µs per read | 39.1 (36.8-42.8) | 36.3 (35.4-38.5) | | 1.08 |
| shared with `GOMAXPROCS=1` | 31.9 (30.5-35.0) | the same | | 0.88 |
| real size, GB per CPU-second | 4.31 (4.24-4.32) | 4.66 (4.51-5.04) | 3.26 (2.71-3.31) | 0.92 |

The small-read target is met, with no margin when saturated. Real size is 1.3 times bare sendfile from a memfd. **1.5 times nginx is missed** against nginx at its best setting: both make the same system call, and an earlier profile of the gateway was 98% kernel. With `tcp_nopush on`, nginx measured 1.9 to 2.9 GB per CPU-second.

## 1. The server

All three servers ran the same range, precondition and header code. Commit `b924f25` has them behind the build tags `nethttp` and `fasthttp`, and the variants below behind environment variables. The fasthttp variant buffers each response, so it was measured on small videos only.

| CPU µs per read | saturated | shared | shared, `GOMAXPROCS=1` | context switches per read, shared |
| --- | --- | --- | --- | --- |
| net/http | 45.7 (41.9-48.2) | 98.1 (97.9-98.3) | 90.4 (87.4-91.6) | 2.84 |
| fasthttp 1.80 | 26.6 (26.3-27.1) | 86.1 (81.5-87.6) | 77.9 (73.7-79.2) | 3.34 |
| own loop, ordinary system calls | 17.9 (17.5-18.5) | 76.4 (75.0-78.8) | 70.9 (68.6-73.9) | 3.38 |
| **own loop, raw system calls** | 17.3 (15.8-17.7) | 52.0 (48.8-58.6) | 42.0 (37.6-48.1) | 1.45 |
| nginx, with sendfile and `tcp_nopush` | 18.2 (18.2-19.7) | 49.8 (46.5-51.6) | | 0.86 |

In the shared regime the parser hardly matters; thread wake-ups do. An ordinary Go system call wakes the runtime's monitor thread if the process was idle, and a process that serves 1,300 reads a second is idle before almost every read. `RawSyscall` on a non-blocking socket does not. That alone saves 32%, and 41% with one processor. The monitor also preempts goroutines, so a connection makes one ordinary call after 8 raw ones without parking. The own loop was measured with one such `getpid` before every call as its "ordinary" variant.

`GOMAXPROCS=1` saves a further 19%, probably because no second thread is woken to look for work. It suits many processes on few cores, not one node on its own machine.

A small hit now makes two receives (the second finds nothing) and one send, by `strace`. It sets no timer: the idle deadline is renewed every 7.5 s, and a write deadline exists only while the send buffer is full. It allocates nothing, except for the text of a `Range` or precondition.

**Choice:** the own loop. Its parser accepts only a complete, plain `GET` or `HEAD` of a video, and is fuzzed against net/http. Anything else is parsed by `http.ReadRequest`, inside the same loop. To hand the connection to an `http.Server` instead would leave it on the slow path after its first upload, and would answer bad requests in plain text. The cost is about 1,200 lines and no HTTP/2.

**Wrong guess:** that the empty receive matters. The whole loop ran inside one `RawConn.Read` callback, so that it could wait for the next edge without reading first, as nginx does. Shared: 42.6 (37.8-44.2) against 43.1 (30.1-44.9) µs. Saturated: 17.3 against 16.9. It also missed a FIN that arrived with a request. Removed. Release 0.1.0 had such a loop again, with `TCP_INQ`, for [2% of a profile](read-path.md#turns); it [remains](one-data-path.md#optimizations-within-the-noise).

## 2. Copy or sendfile

| GB per CPU-second | copy | sendfile |
| --- | --- | --- |
| memfd with 4 KiB pages | 2.30 (2.29-2.51) | 2.89 (2.76-2.92) |
| memfd with 2 MiB pages (a later series) | 3.11 (2.69-3.48) | **4.31** (4.24-4.32) |

**Wrong guess:** that 2.9 was the kernel's limit, because it equalled bare sendfile and was 1.4 times nginx. Then `TCP_CORK` around a response, meant to remove the short packet after each chunk, lowered the gateway from 2.76 to 1.82 (cause not investigated). nginx's `tcp_nopush` is the same option, and without it nginx rose from 2.3 to 4.2. The remaining difference was presumably the large folios of its page cache. So the cache now packs large chunks into 2 MiB segments and collapses each into a huge page with `MADV_COLLAPSE`, which works under `shmem_enabled=never`. That change alone: 2.81 (2.62-2.86) to 4.50 (4.33-4.52), beside nginx at 4.42. Commit `96484ca` has the small pages. A cache under 64 MiB has smaller segments and keeps small pages, as does a kernel before 6.1.

A socket references sent pages until they are acknowledged, long after sendfile returns. Reusing their slot would send another video's bytes. So a segment that was ever passed to sendfile is freed by punching a hole, which detaches its pages, and the next user gets new ones. `TestSocketKeepsPagesOfReusedExtent` fails without this. A hole always covers a whole huge page, because the kernel zeroes a partly covered one in place.

New pages are expensive, which could make sendfile a loss for chunks that are evicted after a few reads:

| `BenchmarkAdd`, 256 KiB chunk, full cache | µs |
| --- | --- |
| pages reused | 12 |
| pages replaced, huge | 63 to 71 |
| pages replaced, 4 KiB | 293 |

Replacement costs about 450 µs per huge segment or 280 µs per chunk of small pages, and sendfile saves about 23 µs per send in both cases: break-even at 12 to 20 sends. **Choice:** the first 10 sends from a segment copy, and later ones use sendfile. ([Measurements on a cluster](real-size.md) later raised that to 32.) Chunks under 64 KiB are always copied, together with their header; that threshold was not tuned.

## 3. Stalled readers

A send that waits 200 ms releases its chunk and suspends its stream; the chunk is read again when the socket is writable. TLS cannot survive a write timeout, so a layer below it keeps the one unsent record.

What remains is the kernel's send buffer, up to 4 MiB per client. `TCP_NOTSENT_LOWAT` bounds it, at a price (4 KiB pages):

| Limit | GB per CPU-second |
| --- | --- |
| 512 KiB | 2.34 (1.96-2.83) |
| 2 MiB | 2.60 (2.44-3.21) |
| none | 2.73 (2.32-3.28) |

**Choice:** 256 KiB until a client has taken 4 MiB without a stall, then no limit until its next stall. With 2,000 readers of a 60 MB video that never read: 0 bytes pinned in the cache, 13 KB of Go heap and stack per connection (the client's half included), and 270 KB in each send queue. A client that stalls after a fast start can hold a full buffer until the 30 s timeout, and a queued page keeps its whole huge page allocated after an eviction. Neither was measured.

## 4. The cache

It is written here rather than taken from a library because the bytes must lie outside the Go heap, in a file, and be pinned while they are sent. The policy is S3-FIFO, which admits every chunk at once; a frequency filter could refuse a video in the first seconds of going viral. Eviction is by segment: chunks that were read are copied forward, or keep their segment if they fill three quarters of it. No other policy was measured. `Get` with `Release` takes 75 ns, and `Add` of 8.3 KB to a full cache 1.2 µs.

The first ghost table had one element per 8 KiB of capacity. Collisions made the cache slow to follow a new working set (277 of 350 hits in the sixth pass), so it has one per 2 KiB.

## 5. Pacing, packets and TLS

A hit cost 40 µs against a floor of 20, and gave 2.5 GB per CPU-second against 4.7. In a profile of the small mix, 60% of a
connection's time was in the kernel. At the real size it was 92%.

**Method.** Each variant ran on 5 of the 30 nodes of one local cluster, on 8 cores, under `bench --workload hot`, so all saw the
same load and the same noise. The figures are each node's whole CPU time, in three runs on an idle guest. The first small run lost time to the host.

| Variant | Small at 100,000 reads/s, µs per read | Real size at 1,000 reads/s, GB per CPU-second |
| --- | --- | --- |
| BBR, the kernel's default | 41.8, 32.0, 31.2 | 3.42, 3.80, 3.62 |
| Reno | | 4.41, 5.05, 5.05 |
| **Reno, and `TCP_CORK` from the second chunk** (10 nodes) | 41.9, 31.6, 31.8 | 5.38, 5.91, 5.60 |
| The same without the `TCP_INQ` loop | 43.4, 33.1, 32.5 | 5.42, 5.98, 5.56 |
| The same without the heat log | 42.8, 32.4, 32.2 | 5.35, 5.83, 5.64 |
| The same without the MAC check | 40.2, 30.7, 30.8 | |

- **Wrong guess:** that `TCP_CORK` is a loss (section 2). It was measured under BBR, which paces with a timer per packet. Without pacing it
  gains 11 to 22%, probably because a chunk is four loopback packets and a short fifth. Expect less at a smaller MTU.
- CUBIC equalled Reno on a busy machine, but needs a privilege. A client whose handshake takes over 3 ms keeps BBR, which suits a lossy path.
  A system whose default is CUBIC gains only the cork.
- The loop (3%) and the log (2%) stay. Both gain nothing at the real size.
- Rejected: skipping the MAC of a cached ID (commit `464f233`). It gains at most 3% of a hit, and the cache compares the credential in variable time.
- Rejected, on a busy machine with the variants rotated over the nodes: pooled input and header buffers, which stay in the processor's cache (0.9%),
  and with them `sendto` and `recvfrom` instead of their vectored forms (1.5% together). Single samples ranged from a gain of 5% to a loss of 2%.
  A small hit is one receive and one send, and sets no timer; the send's loopback delivery and wake-up of the client are a fifth of the node's time.
- No `TCP_NOTSENT_LOWAT`: no gain. Copying instead of sendfile: a third fewer bytes per CPU-second. Both on a busy machine.

**TLS** made an ordinary write per record, and set a timer per chunk. It now runs above the raw socket, and encrypts up to 256 KiB per
write. The batch grows with what the client has accepted, so a client that never reads holds one record. Beside the old server on
a busy machine, with wrk: 63, 51 and 63 µs per small hit became 41, 35 and 36; 0.45, 0.58 and 0.51 GB per CPU-second became 0.52, 0.68 and 0.72.

**Heat** was about 4% of the small mix's profile, and its reports a fifth of the real-size mix's calls. A node without reads now has no report
timer. The interval is half a half-life instead of an eighth, up to the same 1 s, so that gains only where time is compressed.
Sampling the hottest videos was not built: by calculation most entries come from the Zipf tail, and it would remove a fifth to a third of them.
