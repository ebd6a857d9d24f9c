# A browser player that fails over

## Problem
Chromium played a clip of 24 MB at 10 Mbit/s, and its node failed. With one URL, a killed node gave an error after 30 s, and a paused one froze the view for over a minute.
A page that changed `src` after a stall froze for 1.9 to 2.5 s.

## Where the failover happens
| Option | Result |
| --- | --- |
| Change `src`, and seek to `currentTime` | The element reports a stall only once its buffer is empty, and then loads the index and a key frame again. A prefetch would depend on the HTTP cache. Not built |
| Media Source Extensions | Needs fragmented MP4, or a remuxer. Not built |
| A service worker with the URLs and the prefetched bytes | The browser stops an idle worker after 30 s, which is one view, and the prefetches would be lost. Not built |
| **A service worker that relays to the page** | The worker has no state. The element sees one healthy server, so its buffer hides a failover, in any container format |

The relay uses a `MessagePort`, because not every browser can transfer a stream. A response ends at a multiple of 1 MiB, so it needs no flow control.
That also frees the connection of a paused video, and avoids aborts, each of which costs a [handshake](tls-handshake.md).
The module sends only `Range`: `Continues-View` or `Hedged-Read` would need a CORS preflight for each URL. So a hedge that two nodes answer counts its bytes twice as heat.

## Delays
`BenchmarkPlayerFailover` ran 12 nodes over TLS and Chromium on 8 cores of a busy machine. The URLs were issued before the fault, which hits the node that most views try first.
Each figure is the slowest view of two runs, in ms, before the overlap below.

| | No fault | Killed | Paused |
| --- | --- | --- | --- |
| One view at 10 Mbit/s: longest time between frames | 67 | 67 | 67 |
| Its start without a prefetch | 410 | 426 | 680 |
| Its seek beyond the buffer | 349 | 358 | 628 |
| 20 views: longest time between frames | 133 | 167 | 167 |
| Their start | 376 | 410 | 668 |
| Their seek | 327 | 285 | 678 |

With the overlap, three further runs of each fault gave 67 to 133 ms between frames, starts of 370 to 679 ms, and seeks of 251 to 532 ms.
A killed node refuses the connection, and costs nothing measurable. A paused one costs the hedge delay of 250 ms, and a handshake with the next node.

## Ranges on a slow link
With 100 ms of latency at 10 Mbit/s, one run each:

| | Seconds per MiB | Seconds of video buffered after 12 s |
| --- | --- | --- |
| A plain `src` | | 15.2 and 15.4 |
| One range after the other | 1.17 | 13.5 |
| **The next range starts 256 KiB before the end** | 0.99 | 14.4 |

The overlap applies only once a range has taken 400 ms, because it needs a second connection and can waste 1 MiB. Larger ranges would have cost a paused view more.

## Wrong guesses
- The test made its clips distinct by appending a `free` box. Chromium then read the end of each file before it played, so the prefetch did not suffice. Real files can have such a box too.
- An MP4 with its index at the end, WebM, MP3 and a clip of 6 KB all played. A fragmented MP4 without an index took 23 requests for 5 MB, because Chromium visits each fragment first.

## What remains
- Firefox and Safari are untested.
- A node that sends slowly, without a gap, keeps its views. Comparing its rate with the other transfers of the page could detect that.
- The module compares `Content-Range` and `ETag`, but no digest: a private URL has no manifest.
