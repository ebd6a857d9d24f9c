# Uploads and demotions without the slowest holder

## Problem

On a healthy cluster, 64 real-size videos, uploaded in parallel and each demoted at once, left 2.3 to 2.9 stored bytes per byte
for minutes. One frozen disk failed uploads in other regions and stopped all demotion. Every refusal said "too few holders are reachable".

All figures are single runs of local clusters on tmpfs, on a 32-core guest that was shared with other work, at load averages of 30 to 170.

## Why healthy targets dropped out

Release 0.1.0 with one log line per failed step, 30 nodes on 4 cores, the 64 videos:

| Failed step | Count |
| --- | --- |
| Append abandoned by the gateway: "peer is unresponsive" | 3,589 |
| Append failed: "no answer for 3s" | 77 |
| Seal | 7 |
| Any error at a target or a forwarder | 0 |

26 uploads were refused, 233 staged uploads remained, and the ratio was 4.75. The guesses had been a full send queue and the 20 s
timeout of a chunk; neither occurred. `Broadcast` abandons a peer whose ping is 300 ms late, which any busy peer's is at times.
The abandoned appends still arrived, and nothing told the target that its upload had gone on without it.

So the write path used an absolute signal for two relative questions: whom to wait for, and whom to give up.

## Decision

- A write proceeds once its acknowledged holders are durable. The others get as long again as it took, and at least 1 s.
- A node that exceeds this is *lagging* while that call is outstanding, and writes skip it wherever the rest suffice. The state
  needs no expiry and no probe: it ends when the call does. Skipping also bounds the requests that pile up on the stalled node.
- Staged chunks have a lease of 10 s, which the gateway renews every 2 s. A dropped target gets a cancel, and remembers the key
  for a minute, so that a late append stages nothing.

How a forwarder reports two disks with one response:

| Option | Judgment |
| --- | --- |
| Wait for both, as before | One stalled disk withholds two of six acknowledgements |
| No forwarding | Twice the cross-region bytes |
| Answer after a grace period; the gateway resends to the late target | Every short stall sends a window of chunks across regions again. Not built |
| The second target reports to the gateway itself | A lost report needs its own timeout, which a full link would reach. Not built |
| Answer 20 ms after the first success, and list the rest as pending for `AwaitWrite` | **Chosen.** No extra message in the normal case, no extra bytes, and every outcome is the end of a call |

A node could instead refuse writes once its own oldest write is seconds old. That was not built: under general overload every node would refuse.

## What went wrong on the way

- The first version gave lagging targets a fixed 1 s, and resent a chunk directly as soon as its forwarder was unresponsive.
  On a full link that dropped 44 healthy targets and sent 27% more bytes. A grace period that grows with the chunk's latency,
  together with 1 s of silence before a resend, left 4 drops and 1%. The two changes were not measured apart.
- The coordinator's grace period for an encoder equalled the encoder's for a fragment holder, so one stalled disk made healthy
  encoders look stalled. The outer one is now longer by the inner one.
- A forced demotion that skips a busy holder would report a video as cold while that replica remains. It retries, unless the
  holder has lagged for 2 s or missed the last attempt.

## Results

| | 0.1.0 | Now |
| --- | --- | --- |
| The 64 videos on all cores: bytes per byte and staged uploads, 5 s later | 2.79; 58 | 1.81; 0 |
| The same on 4 contended cores: refused uploads; bytes per byte | 26; 4.75 | 0; 1.81 and 1.90 |
| 64 parallel uploads of 8 MB, 9 nodes, all cross-region requests on one 200 Mbit/s link | 63 complete; 199 staged uploads remain | 64 complete in 41.9 s, which is 98% of the link; none remains |

With `fsfreeze` on both disks of one of 15 nodes, no request failed. The slowest of each kind:

| | Healthy | Frozen |
| --- | --- | --- |
| 150 uploads of 100 KB | 0.11 s | 0.14 s |
| 30 uploads of 8 MB | 0.64 s | 0.42 s |
| 10 uploads of 60 MB | 0.92 s | 0.81 s |
| 150 forced demotions of 100 KB (median) | 0.94 s (0.53 s) | 7.2 s (0.53 s) |

An earlier run, at a load average of 110, had one frozen 60 MB upload of 3.2 s. The slow demotions are each coordinator's first:
it waits out the grace periods before it knows the node.

## Limits

- A forwarder that answers pings but runs no handler at all costs each gateway's first uploads through it about 2 s: after 1 s the
  gateway probes both targets of the region, and sends directly if only the other one answers within another second. This is tested in the simulation only.
- With the processors saturated, targets still lag or go down for real: 70 of 384 in one run on 4 cores. Repair restores the sixth replica.
