# An independent check of the fixes and the promises

A model that wrote none of the code ran this check from outside, with its own Python client instead of `coralreel check`.
It used clusters of 9 to 27 local processes on one overloaded machine, so it says nothing about promise 4 (latency).
The runs used successive builds of main. After the last fix, the first four rounds of seed 2 ran again: 13,414 requests, and no violation.

## Under faults

Clients uploaded videos of 1 byte to 60 MB, with and without `Content-Length`. They read them whole, by range and with `HEAD`, and deleted and
demoted them, through every node. Each answer was checked for its bytes, length and ETag; for `404`, or `410` without a delete; for a deleted video
served after 5 s; for an upload acknowledged in an isolated region; and for a `5xx` other than an uncacheable `503` with `Retry-After`.
During each fault an audit read about 120 videos, retrying for 40 s. At the end one read every video, asked every node for every deleted one, and compared the listing.

| Run | Nodes, width | Fault rounds | Requests | Videos (of 60 MB) |
| --- | --- | --- | --- | --- |
| Fixed schedule | 15, 4 | 9 | 21,534 | 1,121 (6) |
| Random, seed 1 | 15, 4 | 11 | 46,087 | 2,789 (7) |
| Random, seed 2 | 12, 3 | 13 | 52,863 | 2,298 (26) |
| Random, seed 3 | 15, 5 | 17 | 42,444 | 2,237 (15) |
| Random, seed 4 | 12, 3 | 8 | 28,818 | 1,416 (17) |
| Upgrade from 0.1.0; half-way a pause and a cut region | 15, 5 | | 10,134 | 646 (6) |
| The same, with an old and a new node wiped half-way; twice | 27, 9 | | 13,402 and 13,467 | 841 (8) and 845 (4) |
| Mixed releases: an old and then a new region plus two nodes wiped, and slots moved | 18, 5 | | 22,783 | 1,435 (8) |

A round hit up to a region plus two nodes with kills, wipes, pauses, cuts and every disk fault. Some also limited the links, or replaced a node.
No wrong byte, lost video, `404`, resurrection or omission from the listing occurred. The one alarm was the script's error: its video was deleted in the middle of a read.
In the three upgrades, requests failed only at a node that was killed or cut off, and two demotions got `503` as two nodes were wiped.

## Findings

| Finding | Evidence | State |
| --- | --- | --- |
| Cold reads fail while a region's disks are all dead or stalled and a slot has moved. Those nodes cannot persist the map, and each request to them waited for its own fetch of it | 18 nodes, 24 readers, 15 s. Stalled: 48 of 142 reads got `503`. Dead: 9 of 218, and 91 more took about 3 to 4 s | Such requests now fail at once: 11 of 617, and 9 of 607 |
| The remainder: those reads are shed after 2 s, at 40 reads/s | The same runs | Open. Probably a rebuild asks the region without disks every time, and the extra round trip shrinks the admission limit |
| A delete during a disk stall left `AT RISK` and no node safe to stop until a restart | Twice in seed 1, then on 9 nodes with 20 deletes | Fixed meanwhile by another change, and confirmed |
| `status` called failed disks full, and did not see that stalled disks refuse uploads | Write errors, or stalls, in two regions | Fixed |
| `status` through a 0.1.0 node named upgraded nodes as running 0.1.0 | Half-way through the upgrade | Fixed |
| An upload that meets the start of a stall, and needs that disk, gets its `503` after 20 s instead of 5 s | A region's disks dead and one node stalled; two regions stalled | Open. The target answers only when its write returns, so the gateway waits for `stepTimeout` |
| With one node listed under both schemes, as the runbook for enabling TLS says, `download` fails with `400` once it is converted | 6 of 6 attempts | Open. The client does not try another endpoint after that `400` |
| A refused upload counts as a deleted video in `status`, and in the counts of tombstones | 12 became 24 after 8 refused uploads and 4 refused deletes | Open |
| On nearly full disks, `status` said that 5 of 64 and 17 of 303 hot videos were at risk | Demotion paused | Not examined. The manual allows this count to be too high |

## The faults reported against 0.1.0

| Fault | What ran | Result |
| --- | --- | --- |
| 1. Removed node | Drained; removed while paused; removed while dead; each restarted. Ten ways for a caching node to miss a delete | `503` or `410` within 5 s. The three cases that the guarantees still list were not provoked |
| 2. Partial uploads | 26 header and query forms; the headers also through a signed URL | Refused, except a whole `Content-Range`, and `Range`, which declares nothing on a `POST` |
| 3. Framing | 13 forms on both listeners, and one over TLS | Refused and closed where ambiguous |
| 4. Erasure | Markers searched in the files: three tiers, 300 bytes to 5 MB, restarts, a dead holder, a full disk, deletes made by 0.1.0 | None left |
| 5. Restore | A grown cluster with three removals into a smaller one, with an interrupted import; a 0.1.0 export into width 9 | Whole; deleted videos get `410` |
| 6. Repaired copy | A failed volume returns with either copy corrupt, and all peers down | The intact copy stays |
| 7. Failed fsync | Injected fsync errors and restarts; the eviction before replay was read | No loss. The injection does not model the page cache |
| 8. Suspend | Read only | The lease uses both clocks |
| 9. `--initialize` | Wiped; an old copy; an old capacity disk only; each started in isolation | `503`, then `410`. An old copy refuses `--initialize` |
| 10. Repair stall | 100,000 videos, with a restart in the middle | Complete in 90 s, hot replicas first |
| 11. Overflow | Limits, and full tmpfs mounts; a cluster that 0.1.0 had deadlocked | Drains in about 40 s; the last in 3.5 min |
| 12. Abandoned chunks | 64 real-size videos; a closed client; a killed gateway | 1.86 bytes per byte at width 9 within 4 s; staged chunks freed within 13 s |
| 13. Full disks | tmpfs without bytes, and without inodes | Named in `status`, the error and the counter. The alert was not evaluated |
| 14. Dashboard | Every case in Chromium | As expected |
| 15. TLS | `init`, growth, and the conversion of a 0.1.0 deployment | As expected, apart from the finding above |
| 16. Width | 3, 4, 6 and 12 machines, and shared machines | 3, 4, 6 and 9, with the ratio |
| 17. Runbook and purge | A wrong token and stopped controllers; 14 request forms through nginx | The check fails; nothing stays cached |

Of 76 variants of two topology files and a configuration file, none was misread, and each rejection named its cause.
