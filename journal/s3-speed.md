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
  Its cost is that a stalled client pins a segment of 2 MiB, which lowers the hit rate, but not the memory bound.
  The first version lacked the nodes' [reservations for send buffers](sendfile-pinned-huge-pages.md), so 2,864 paused downloads kept 3.8 GiB of evicted pages beside a cache of 64 MiB.
- **A GET path without the library** would approach the own route's 62 to 84 µs, but would be a second implementation of SigV4 and of policies. Instead, a plain GET
  jumps from the library's first object route to its last, so all its checks still run.
- **A cache of verified signatures** was not built. It would help a benchmark that repeats URLs, and not viewers who each have their own.

## What remains

- In a small GET, the library's signature check has 17% of the gateway's profile, allocation and collection about 20%, and system calls 20%. It still parses a policy's JSON for each request.
- A redirect to one fixed node is fast only while that node has the video in memory. With 200 videos it fetches from its peers, and p99 exceeds a second. A proxy that routes by video was not measured.
- Uploads are the worst gap: 2.7 times MinIO's CPU for small objects, and 6 to 8 times at real size. For 266 MB on a loaded machine, the nodes took 4.9 to 6.2 CPU-seconds
  through the gateway, and 4.7 to 7.4 for the same native uploads. The gateway added 1.4 to 1.5, of which MD5 and SHA-256 are about 60%. So four fifths of the cost are the six
  encrypted and verified copies, against MinIO's one, and no change of the gateway closes the gap. None was made.

## Repeating a streamed extent

An extent of 64 MiB in memory would break the bound of 64 MB per transfer, and smaller extents cost start shards. So the copy is an unlinked temporary file, within a
shared budget. Real-size PUTs gave 35 to 42 MB per CPU-second with it, and 22 to 40 without it, which is within the noise. The file was in memory in those runs.

With a reset every 10 MB, parts of 5 MiB send 1.5 bytes per stored byte whatever the server does, because S3 cannot resume within a part. The default minimum is now 1 MiB,
so that parts of 2 MiB need no setting. Twenty such uploads sent 1.16, and 1.28 at worst.
