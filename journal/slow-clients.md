# Slow clients

## Problem
Release 0.1.0 failed three ordinary clients: a player that paused for 70 s was reset, an upload with one chunk of 190 s failed,
and a refused upload that went on at 1 MB/s got a broken pipe. Each was a fixed timeout that stood for a resource limit.

Reading the paths found four more of the kind:
- net/http's chunked reader fills its whole buffer, so a deadline per `Read` of the body was one per 256 KiB.
- The Go client sent nothing until its source had filled a chunk, and the node saw silence.
- The Go client counted a draining socket as a stall.
- A response whose tail fits into the socket buffers ends for the server. The idle timeout then closed the socket, and Linux resets an orphan whose window stays closed.

## Options for a paused player
| Option | Result |
| --- | --- |
| A longer timeout | Any value is too short for some player, and too long for a full node. Not built |
| `TCP_USER_TIMEOUT` for dead peers | It also ends a live connection with a closed window: set to 2 s on loopback, it ended one after 2.4 s |
| No timeout; evict the longest-stalled under pressure | Chosen |

A connection becomes evictable exactly when 0.1.0 would have closed it: after 30 s without an acknowledgement, or 5 s of discarding.
So no client fares worse than before, and a client that stalls on purpose holds a slot against others for no longer.
Pressure is `http.max_connections`, or 1 GiB in the stalled send buffers: one can hold 4 MiB, so the count alone would allow 40 GiB.

nginx and HAProxy cannot evict a stalled connection, so their files allow a pause of one hour. Their send timeouts were not enough: in a pause of 6 minutes
both reset a 300 KB video after 113 KB, because they had closed the connection as idle. Their keep-alive timeouts are now one hour too.

## The local cluster's bandwidth limit
Each direction of a link is one word in a mapped file, the time at which it becomes idle, so several simulator processes share it.
Dividing the rate among the processes would have left a lone transfer with a fraction of the link.

Wrong guess: a receive buffer of 64 KiB, for a short queue. It passed on a cluster that started with the limit. On connections whose MSS had
already grown to loopback's 65,483 bytes, `ss` showed 97% of the time limited by the window, and uploads ran at 2.1 MB/s on a 25 MB/s link. The buffer is now 256 KiB.

Another: 200 videos are too few for `bench saturate overload`. Goodput reached 229 MB/s where the links carry 125, because the reads came round within the 4 s for which a rebuilt chunk is kept.
