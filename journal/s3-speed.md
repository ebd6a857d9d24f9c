# The speed of the S3 gateway

## Problem

Per CPU-second of all processes, small hot GETs were at 1.05 times MinIO, and real-size ones at 0.8 times, on a loaded machine. The targets are 3 and 1.25 times,
and 5 times with redirects. [The manual](../docs/s3.md#performance) has the method, and the results beside MinIO.

## Roofline

MinIO spends 470 to 610 µs on a small presigned GET, so the budget is 160 to 200 µs. The gateway's own route, which has one `read`, one `write` and one HMAC,
takes 62 to 84 µs with the nodes' share. The library's signature, controller and headers add about 100 µs, and a request to a node 160 µs more.
So the budget has room for the library or for the request to a node, but not for both.

At real size MinIO spends 1.1 ms per MB on two copies and one hash. A verifying proxy has the same three steps, plus the node's: 1.5 ms if the node has
the video in memory, and 1.9 ms if not. The node's `sendfile` alone takes 0.15 to 0.2 ms. No proxy that fetches and verifies every byte anew can reach 0.9 ms.

Both targets therefore need a cache. [The first design](s3-protocol.md#cost) rejected one, because it would hide reads from the tiering policy. That was a wrong guess:
the policy needs 2 views per half-life to keep a video and 10 to promote it, and a cache that asks again every 4 s passes on 1,800 in the default half-life.

## What each change gains

Each row removes one change from the final code. The values are three runs, per CPU-second of the gateway, 12 nodes and 3 controllers on 8 idle cores.
The host was busiest in the first run. Each variant ran for 4 s after a restart and a warm-up of 2 s.

| Without | Workload | Without it | With it | Gain |
| --- | --- | --- | --- | --- |
| The cache | Small GETs | 2,911; 3,248; 2,992 | 5,475; 7,008; 6,098 | 88 to 116% |
| The shortcut through the router | Small GETs | 5,023; 5,881; 5,565 | The same | 9 to 19% |
| One write for header and body | Small GETs | 5,411; 6,411; 5,813 | The same | 1 to 9% |
| Policy statements selected by action | Small GETs of a key with three grants | 3,667; 5,428; 4,187 | 4,463; 6,775; 4,865 | 16 to 25% |
| The cache | MB, 24 real videos | 682; 643; 669 | 2,051; 2,407; 2,262 | 3.0 to 3.7 times |
| The cache | MB, 200 real videos | 504; 546; 548 | 1,060; 1,147; 1,056 | 93 to 110% |
| `sendfile` | MB, 24 real videos | 1,561; 1,576; 1,461 | 2,051; 2,407; 2,262 | 31 to 55% |
| `sendfile` | MB, 200 real videos | 1,021; 996; 995 | 1,060; 1,147; 1,056 | 4 to 15% |

A TLS connection cannot use `sendfile`.

## Options

- **A cache on the Go heap** (commit `0ac3e95`) dropped each chunk after 4 s, and admitted by a read count that rose as space ran out. It gave 1,443 to 1,480 MB per CPU-second
  for 24 videos and 886 to 997 for 200, in another series. With 256 MiB configured, the process had 600 MB. The nodes' cache replaced it: about 400 MB, less code, and
  pages that outlive a renewal, which `sendfile` needs to pay off. A chunk's generation is the time of its last request to a node.
  A blocked write pinned a segment of 2 MiB, so 128 slow viewers could pin the default cache. A write that waits for 10 ms now continues from a private copy of its chunk.
  A TLS write cannot be interrupted, so it always uses a copy. With 24 videos, that gave 2,240 to 2,444 MB per CPU-second against 2,289 to 2,469 before, on 4 idle cores.
  The first version lacked the nodes' [reservations for send buffers](bugs/http/sendfile-pinned-huge-pages.md), so 2,864 paused downloads kept 3.8 GiB of evicted pages beside a cache of 64 MiB.
- **A GET path without the library** would approach the own route's 62 to 84 µs, but would be a second implementation of SigV4 and of policies. Instead, a plain GET
  jumps from the library's first object route to its last, so all its checks still run.
- **A cache of verified signatures** was not built. It would help a benchmark that repeats URLs, and not viewers who each have their own.

## Policies, redirects, pacing and TLS

Each row compares two gateways on the same nodes, in three alternating runs on 4 cores. The values are per CPU-second. The runs on idle cores differ in all
the changes of that step, of which only the named one concerns their workload. The others differ in one change, on a loaded machine.

| Change | Workload | Cores | Without it | With it |
| --- | --- | --- | --- | --- |
| No parsing of the policy below an unconditional grant | Small GETs with a policy | Idle | 5,409; 6,026; 5,602 | 6,632; 6,615; 7,373 |
| Redirect to a holder instead of one node | MB, 200 videos | Idle | 1,131; 1,089; 1,130 | 4,435; 4,866; 5,108 |
| A health check serves the redirects of 250 ms | The same | Loaded | 4,727; 4,332; 4,598 | 5,255; 4,904; 5,186 |
| No BBR for nearby clients, [as on nodes](hot-serving.md) | MB, 24 videos | Loaded | 1,455; 2,041; 2,057 | 3,348; 3,589; 3,425 |
| The same | The same over TLS | Loaded | 798; 1,017; 1,217 | 627; 879; 991 |
| One write per 256 KiB of TLS records | The same over TLS | Loaded | 627; 879; 991 | 1,674; 1,256; 1,544 |

- The root key's GETs also rose in the first row's runs, by 14 to 21%, and a later series of the new code gave 5,394 to 6,872 with the policy. So the gain of that change is within the noise. In a profile, the policy had 11% of the gateway's time.
  The shortcut is no second evaluator of policies: it applies only if every selected statement is an `Allow` without a condition, and the library decides all else.
- BBR's pacing had been joining the TLS records into large packets, so its removal alone made TLS slower. With the generator on the gateway's cores, the batches only regain that loss.
- A viewer cannot fail over after a redirect, so the gateway checks the node first, and forbids caching of that redirect.
- With 200 videos and a warm-up of 2 s, the same gateway gave 558 to 1,113 MB per CPU-second, and its results rose with each repetition on one cluster. The benchmark now warms the nodes' caches first.

## GETs of a library that exceeds the cache

Five consecutive rounds on one cluster, on 4 cores of a machine whose others were busy:

| MB per CPU-second, 200 videos | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Through the gateway | 775 | 1,423 | 1,308 | 921 | 1,069 |
| Redirected | 4,167 | 4,437 | 4,605 | 4,285 | 4,212 |
| MinIO | 805 | 817 | 848 | 851 | 899 |
| Bytes from the gateway's cache | 62% | 64% | 66% | 65% | 64% |

The medians of the ratios are 1.19 and 5.2, against targets of 1.25 and 5. The guess that a longer warm-up would remove the variation was wrong, as round 4 shows.

- The gateway's cache is near its limit: one that always held the 32 most popular videos would serve a calculated 69%. So renewing an expired chunk without its bytes was not built.
- In a profile with 150 videos, the nodes had 48% of the CPU time, and 30% of theirs went to committing huge pages for their caches. They also fetched bytes from each other.
  The likely cause is that the client spreads a busy video over nodes that do not store it, which protects its holders. That is the next thing to measure.
- The gateway's own time was 46% sending, 22% verification and 11% receiving.

## Uploads

Uploads are the worst gap: about 2.8 times MinIO's CPU for small objects, and 7 times at real size. The gateway's share is a quarter of either.
At real size, MD5 and SHA-256 are 43% of that share, and S3 requires both. The rest are the six encrypted and verified copies, against MinIO's one, so no change of the gateway closes the gap.

A later profile of all processes, in one run each on 4 cores, confirms that:

| Share of the CPU time of PUTs | Small objects | Real size |
| --- | --- | --- |
| The gateway | 25% | 22% |
| The nodes | 75% | 78% |
| Of the total: the simulated delay between regions, which runs inside the nodes | 13% | Not separated |
| Of the total: MD5, SHA-256, BLAKE3, CRCs and AES-GCM | About 3% | 29% |

At real size, Coralreel took 27 ms per MB, so its hashes and ciphers alone take 8 ms, where MinIO needs 3.6 to 7.7 ms for everything. A small PUT has no large item: the largest is the
nodes' `sendto`, at 10%. The one local waste was the nodes' match of every header name against the patterns for declared parts, whose inner loop had 1.2%. It now needs a
substring first. That gain is below the noise of the benchmark, and was not timed. A shortcut through the router, as for GETs, could save about 2.5%, and was not built.

One large PUT was limited by latency instead. It streamed one extent at a time, and a native upload of 64 MiB takes at least 0.6 s on the same loaded cluster.

| Change | Before | After |
| --- | --- | --- |
| Four extents at once from the spool, and MD5 on a second goroutine: one PUT of 1 GiB, on 8 idle cores | 167; 166; 162 MB/s | 209; 205; 204 |
| The same on 16 cores | 164; 166; 163 | 231; 235; 232 |
| Uploads above the limit of 1,024 wait: 4,096 concurrent small PUTs | `SlowDown` | All 10,000 succeed |
| Buffers grow from 16 KiB, instead of 1 MiB each: small PUTs per CPU-second | 376; 493; 509 | 470; 477; 510 |

The two changes of the first row were not timed apart. The times include the client's own SHA-256 pass, and MinIO reaches 320 to 330 MB/s.
Page faults had 15% of the gateway's profile for small PUTs, but the guess that smaller buffers would save CPU time was wrong.
The copies for the MD5 goroutine first raised the memory of ten concurrent parts from 39 to 72 MB. Reads of 128 KiB, and a buffer of that size while an extent streams, brought it to 38 to 41 MB.

Every streamed byte now passes through a file after the client's checksum was computed, and before the video's ID is. A CRC-32 covers that gap.

## Repeating a streamed extent

An extent of 64 MiB in memory would break the bound of 64 MB per transfer, and smaller extents cost start shards. So the copy is an unlinked temporary file, within a
shared budget. Real-size PUTs gave 35 to 42 MB per CPU-second with it, and 22 to 40 without it, which is within the noise. The file was in memory in those runs.

With a reset every 10 MB, parts of 5 MiB send 1.5 bytes per stored byte whatever the server does, because S3 cannot resume within a part. The default minimum is now 1 MiB,
so that parts of 2 MiB need no setting. Twenty such uploads sent 1.16, and 1.28 at worst.
