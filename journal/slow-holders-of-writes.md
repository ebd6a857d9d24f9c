# Writes that need a slow holder

## Problem

[Skipping the slowest holder](upload-quorum.md) was built and tested for one fault at a time. With a second fault, uploads and demotions gave up
on a holder without which they could not succeed. Four rules decided that a holder was slow, and short uploads had their own admission and timeout.

## Decision

A write skips a holder only if it can succeed without it. One grace period decides who is late, and the peer's record remembers it.

| Part | Design |
| --- | --- |
| A late target | Starts replacements if the other candidates are durable. It never ends the upload: only its call does |
| A late region | Is replaced by 3+3 in the other two, because its third candidate shares the link and often the cause |
| A forwarder that runs no handler | Is a late region. Its probes are gone |
| Admission | A short video takes one unit of the chunk budget. Its window is gone |
| Timeout | That of the call, which excludes time on a link: 4 s, plus 0.5 s per earlier chunk, up to 20 s |
| Encoding | The coordinator sends the slots that an encoder may count on: first the other regions' responsive holders, and in a second pass those that are stored |
| Verification | Counted answers, not fragments, and so could skip a needed holder for one that lacked its fragment. A second pass waits for it |
| Pacer | Charges bytes, plus 512 KiB per video, at no less than 64 MiB a second. A batch delays the next one, not itself |
| A full group | The upload starts again in another from chunks that the gateway kept, within 32 MiB |

Options that were not built:

| Option | Why not |
| --- | --- |
| One timeout of 20 s | Two stalled regions must give `503` within 5 s |
| The target times its own disk | A goroutine switch per write, and older targets would not do it |
| The second pass makes an encoder wait for all of its holders | One that is stalled for good would then block a stripe that does not need it |
| Reserve space at the first chunk, in place of a redraw | A chunked body has no size, and a full disk usually has room for one chunk |
| Read the staged chunks back for a redraw | It covers any size, but needs a new call and a new method of the store |

## What went wrong on the way

- The first version judged each chunk alone. On full links a last chunk of one byte sometimes overtook one link's queue, so the other region was
  dropped, and its replacement fetched the video over the same link: 5 of 24 simulated runs took 8.9 to 13.2 s instead of 8.2 s. Targets are now dropped
  before a quorum only if no remaining target is late.
- A late success ended the holder's stall, so the next upload chose it again. Uploads now leave a stall to expire.
- A timeout was final. The simulation passed, but a real store commits in groups: a write that arrives during a commit of 2.5 s takes up to 5 s,
  and 4 of 12 uploads were refused. While two regions acknowledge, the write is now repeated with the longest timeout.
- The chunks for a redraw had 128 MiB, and a source released its previous chunk only after the next read. 200 stalled uploads held 137 MB, which broke the node's memory limit.
- A slow holder skipped itself in its own commit, and so never released its replica. A coordinator now waits for itself if the video is already committed.
  On such a disk a large batch outlasts its call or its lease, so a batch that releases nothing in 10 s now makes the next ones smaller (tested in the simulation).

## Results

Single runs of 12 local processes at width 4, on tmpfs and a loaded machine. A slow disk delays every read, write and fsync.

| Faults | 0.2.0 | Now |
| --- | --- | --- |
| Links of 17 Mbit/s, 48 uploads of 250 KB at once | 18 refused | None refused; the last takes 5.8 s |
| One region's disks 2.5 s slow, 16 small uploads in the others | All refused | None; median 1.2 s |
| The same, 8 uploads of 8 MiB | Median 101 s | Median 1.6 s |
| A region down and one disk 1.25 s slow, 12 overlapping small uploads | 7 refused | None refused; at most 8.5 s |
| A machine down and one disk 0.75 s slow, 8 forced demotions | All fail | All succeed, in 21 s |

With a region down, every other candidate is needed, so an upload runs at the slowest one's speed: 54 s for 8 MiB at 1.25 s per chunk.

Nine full nodes with 36 empty ones just added took 54 of 54 uploads of 6 MiB. That run does not separate the redraw from the upload weights.
