# Proxies, and routing by video

## Problem
Each proxy had one timeout of 6 s. It was too long for a paused node, and too short for a chunk on a slow link. nginx had no other
region, and its cache lock delayed a second request by 500 ms. Requests entered at random, so nearly every miss paid a hop.

## Telling a hung node from a slow link
Neither nginx 1.22 nor HAProxy 2.6 has separate timeouts for a response's header and its body. Only the chosen options were run.

| Option | Result |
| --- | --- |
| A new TLS connection per request, whose handshake has the connect timeout | Costs a handshake per slice, and does nothing for plain HTTP |
| A short timeout, with slices of one chunk, so that no body has gaps | Four times the requests, and any stall of a node cuts off its transfers |
| HAProxy: `on-marked-down shutdown-sessions` | Also ends the transfers and uploads of a draining node |
| **HAProxy: `tcp-response inspect-delay`, then `close`** | The retry rule sees an empty response. A variable limits it to once, so a slow cold read is repeated once and then waited for |
| nginx: `error_page` or `auth_request` in the caching location | Access checks skip the slice module's subrequests, and an internal redirect loses its state |
| **nginx: a second server, which checks `/healthz` before each slice** | One small request and one loopback copy per cache miss. It also notices draining |

In nginx the check and the read choose their server separately. So the read gets a hung node whose `fail_timeout` ends between the two.
That was guessed to be too rare to matter, and then one of 700 reads took 90 s. nginx counts that timeout in whole seconds, so a read whose check began
in another second now connects to the checked address. Doing that always would lose every idle connection.

The first body timeout was 90 s. Twelve cold reads over one link of 2 Mbit/s exceeded it, while a direct client finished, so it is 10 minutes.

HAProxy cannot send a retry to a backup server, so it learns of isolation from `/healthz/regions`. Failing `/healthz` instead would
also stop the hot reads of a proxy that is isolated with its region.

## Routes
| Option | Result |
| --- | --- |
| Hash the ID | One stream and one cache per video, but the hop stays. It is what both files do without routes |
| Learn from a response header | Works in HAProxy and Go. nginx has no writable map, and each group's first read is misrouted |
| **One table, from which a command generates the proxies' files** | Chosen |

- The table needs no token, because readers have none. So it has digests of the URLs, which a client matches against its endpoints.
- Seven characters of an ID hold the group and two bits of the key. One of those bits selects the primary.
- nginx's `map` ignores letter case, and base64 does not. A regular expression per group is a linear search, so the key has a flag per capital letter.

## Results
30 local nodes, with 80 ms between regions.

| | 0.2.0 | Now |
| --- | --- | --- |
| Real-size miss, MB per CPU-second (no cache, 100 reads/s, alternating runs) | 202, 206, 210 | Routed: 770, 780, 724. This includes the gains of the new fetch and of Reno |
| Slowest read with a paused node, HAProxy; nginx | 6.1 s; 6.1 s | 0.53 s; 0.41 s, or 0.80 s if the route and the hash both lead to that node |
| `bytes=0-1`, then `0-199999`, of a cold video through nginx | 511 to 558 ms | 13 to 42 ms |
| A second viewer's first MiB through nginx | 503 to 532 ms | 87 to 123 ms |

The cache lock stays on with a timeout of 0: one request fills the entry, and the nodes coalesce the others.

## Heat of a sliced view
A request counted for its share of the bytes, plus an eighth of the rest. Now the weight is the difference of a function of the offset, so slices add up to 1.
The share of the bytes alone is additive too, but a prefetch of 1 MiB would be half a view of a 2 MB video. A weight of zero for prefetches
would never promote a viral video of which only the start is read. So the first MiB counts as 1/32.
On the synthetic trace (seed 1, simulated), whose partial reads now count less, the rebuild share rose from 9.84% to 9.92%.

## Sliced views without routing
One run each on 30 local nodes, with a temporary client whose requests entered at random. Latencies include that client.

| Scenario | Result |
| --- | --- |
| 200 sliced cold views of 6 MB at 30 a second, links of 200 Mbit/s, one region down | 152 complete, 48 refused at the first slice, none truncated |
| The same links, with 200 cold reads after prefetches; with 600 paused players that resume | Hot p99 of 25 ms; 26 ms. Without the overload 18 and 22 ms. On a busier machine the first had 65 ms, against 50 |
| A cold 45 MB video in slices, three pairs | 1.2 to 1.7 times as long as one request, with the same bytes between regions and the same heat |
| 100 cold prefetches of 200 KB from 4 MB videos, on a disk | No video bytes between regions, 8.8 disk reads and 2.3 MB each (0.2.0: 2.5 MB), no promotion |
| An isolated region, 102 nodes in two cells | After 10 s cold reads get `503`, or `200` through either proxy. All that began 0.5 s after the cut were truncated |
