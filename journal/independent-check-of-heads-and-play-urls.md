# An independent check of heads, play URLs, hedges and repair

A model that wrote none of these changes listed their promises, read the code behind each, and aimed faults at it.
The clusters were local, with 9 to 18 nodes at width 3 or 4, and one had 75 nodes in two cells. The machine's load average was 75 to 230 on 32 cores.
Each scenario ran once or twice, on `6f7fbe70` or `14b7bfdd`. No read returned a wrong byte, and no video was lost.

## Defects

| Defect | Evidence | Outcome |
| --- | --- | --- |
| Between an upgrade and its finalization, a demoted video got neither start shards nor a head | An isolated region served 0 of 8 first chunks | Fixed in `1cf13e39`: 8 of 8, also after a rollback |
| A scrub cycle never ended on a volume that appended faster than it was scrubbed | On the real store, at the scrubber's pace: no cycle ended in 10 intervals, and a corrupt fragment stayed | Fixed in `45c1874b`. The same loop with the new rule finds it |
| A view whose hedge won added no heat | With one of four endpoints paused, 6 of 24 views were not counted. Release 0.6.0 counted all | 24 of 24 with `5fe200cc`. A hedge that beats a responding node still counts nothing, by design |
| A gateway token could sign private URLs through `/v1/play-urls` | `/v1/read-urls` refuses that token | Fixed in `fc59720b` |
| The Go client's request for play URLs failed at a node of 0.6.0 | 9 of 17 calls in mixed clusters | Fixed in `545c883e`: 0 of 17 |
| An isolated region that also lacks one machine cannot start the videos whose heads are there | 22 of 32 first chunks, against 32 with start shards | The price of one head per region. The manual now says so |

## What held

| Promise | Faults |
| --- | --- |
| Exact bytes, and heads in the end | Six changes of the heads' size and regions, during kills, a wipe, a full disk and deletes; a wiped region; a returning region |
| Erasure includes rewritten heads | A search of every file found no bytes of 12 videos that were deleted during those changes, and did find those of a live one |
| Corrupt heads | 32 were damaged on disk. Reads stayed exact, and all were found and restored |
| A head serves no deleted video | Its holder was paused, killed, isolated, stalled or full during the delete |
| Data of 0.6.0, with three capacity disks per node | A mixed cluster, a rollback, a second upgrade, and a restart after the finalization |
| Play URLs leave out a node within 2 s | Paused, draining and killed nodes, the root among them: at most 1.5 s in one cell, and 1.8 s in two with four nodes paused |
| Requests and redirects | 21 malformed or unusual bodies; one `307` at most, without a private video's ID; `download`, `export` and S3 with redirects on; pipelined reads with `102` |

## Recorded histories

The history checker ran on 15 nodes, with 14 kinds of fault to draw from. The first two runs also changed `stripe.head_bytes` every 30 s.

| Commit | Minutes | Reads compared | Violations |
| --- | --- | --- | --- |
| `14b7bfdd` | 5 | 35,957 | Only of the checker's outdated `Cache-Control` value, which the later runs corrected |
| `545c883e` | 5 | 41,252 | Two status reports had one degraded video, 38 to 46 s after the last fault and about 10 s after the last slot move. It then recovered. The cause is unknown |
| `2d360473` | 4 | 31,575 | None |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestStalledHolderCostsReadsLittle` | It runs with more seeds, but is looser at the default one: both unselected cases with a remote holder now allow 300 ms instead of 130. Its previous version still passes |
| `TestRegionDecodesFirstChunkWithoutAnyOneHolder`, `TestColdStartStaysLocalWithAnyHolderStalled` | The first is deleted, and the second runs only before a finalization. Heads do not keep that promise. A new test covers start shards during the backfill |
| `TestOwnerThatIsSilentDelaysStartByAtMost70Milliseconds` | The same limit, but its video's head is on the other primary. For half of all videos the limit no longer holds, as the guarantees say |
| `TestSlowReadsCauseFewProbes` | It now covers only the plain client |
| The storage ratio | 1.903 instead of 1.858, which is the heads' bytes less the start shards' |
| The others that were read, of the client, the gateway, read-ahead, repair and the simulation | They assert a changed rule as exactly as before, or were deleted with their mechanism |

## Wrong guesses

- A longer `stripe.head_bytes` seemed to keep an isolated region from serving the first 256 KiB until the backfill ended. That range was served. Only longer requests were refused, as they are without the change.
- A returning region with two full disks seemed to wait forever for demotions that fail. It had all its replicas within 30 s.
- A cluster did not show the scrubber's defect in two minutes, probably because tombstones kept its segments live.

Not checked: TLS, browsers, proxies, slow nodes and popular videos in the summaries, `--format-disk`, widths above 4, and every speed target.
