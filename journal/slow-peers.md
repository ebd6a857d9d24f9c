# Slow peers, timeouts and versions

## One record per peer

Seven mechanisms decided that a peer or a disk was slow, and none told another. A node that uploads avoided was healthy to reads and to
repair, and two of the mechanisms gave up on a holder that the operation needed. `health.Record` replaces them. Reads report late responses,
writes report the holders that they stopped waiting for, a timeout reports itself, and the peer's disk monitor reports through `StatusDiskStalled`.

| Option | Verdict |
| --- | --- |
| One level, which both reads and writes avoid | Rejected without a run. Two reads that are 40 ms late would make demotion skip a fragment, and a skipped fragment costs a rebuild |
| Two levels: late and stalled | Kept |
| A stall lasts until its call ends, as before | It needs a counter and a goroutine per caller, and gives repair no memory of a timeout |
| A stall expires after 3 s | Too short: two fault tests expect the holder to be skipped 3.5 s later |
| A stall counts for as long as it has lasted, from 5 to 30 s, and a successful write ends it | Kept |
| A peer that has just recovered counts as late | Built and removed. In the simulation all peers recover at the start, and the extra hedges broke four tests of fan-out and read-ahead. Two late reads mark a busy peer anyway |

## Timeouts

A call's deadline grew by the transfer time of every large message on its connection, so a blocked handler was never noticed while the connection stayed full.
Crediting a call only for its own bytes fails the other way: the client cannot see whether its response waits in the server's queue or in the network, and
a full link would expire healthy calls. Only the server knows. At the nominal deadline the client therefore sends a conditional cancellation, `frameExpire`,
which takes effect if the handler has run for the whole timeout. It costs nothing unless a call is overdue on a busy connection. A peer of release 0.2.0
lacks the frame, so the old behavior remains toward it. The simulation uses the same `health.CallTimer`.

## Versions

TLS negotiates the protocol version through ALPN. Releases 0.1.0 and 0.2.0 announce the same one, but only 0.1.0 answers a cancellation, with an error.
A client sends one for call 0 on every such connection, and a server dials back to find out. The calls of the first round trip may still be served. That is
harmless, because each request that only 0.1.0 sends fails. One new node among eight of 0.1.0 logged the refusal once for each of its 11 peers.
