# An independent check of blocks and restores

A tester who had not written [the feature](blocking.md) listed the manual's promises, read the code behind each, and aimed a fault at it.
The live runs used local clusters of 9 and 12 nodes with a round trip of 80 ms, on a busy machine with 8 cores. Each ran once.

## One delete through HAProxy undid a later restore

The design knew that a request can wait in a paused node's socket, and left that to clients that give up, with `If-Match` as their remedy.
But the shipped HAProxy gives up for them. It moves every `DELETE` off a hung node after 500 ms, and its client sees one request and one `204`.
The node ran the first copy when it resumed, because a request without a body completes without its client. The restored video would then have been purged at the end of its retention.

The run paused two of a region's three nodes, and sent six deletes and six unblocks with `curl` through HAProxy. It then restored and blocked those videos, and resumed the nodes.

| Node | Restored videos that were deleted again | Blocked videos that were served |
| --- | --- | --- |
| Before | 4 of 6 | 4 of 6 |
| After | 0 | 0 |

| Option | Result |
| --- | --- |
| HAProxy moves no `DELETE` | Rejected. Default deletes would wait for a hung node, and every other proxy and client with a timeout has the same fault |
| Refuse a change after the client's FIN | Rejected. The API promises that a half-close ends no request |
| Measure the request's wait with `TCP_INFO` | Rejected on paper. The alert that closes a TLS connection resets that time, and a slow request whose client still waits does no harm |
| **After a FIN, send the response's first byte, and refuse the change if a reset follows within 500 ms** | Chosen. Waiting uploads already use that probe. It costs one `poll` per change, and 500 ms for a client that half-closes |

`TestChangeDoesNotBeginAfterItsClientHasClosed` fails without it. A delete that purges is unchanged.
**It narrows the limit, and does not remove it.** A network can deliver a request and lose its FIN or the reset, and a node can pause just after the check.

## Other faults

| Fault | Fix | Test |
| --- | --- | --- |
| A node of release 0.6.0 answers a block with `404`. The Go client returned `ErrNotFound`, which says that there is no video to take down | Its error names the upgrade | `TestNodeWithoutBlocksDoesNotDenyTheVideo` |
| A cluster that is restored from an export has neither its retained videos nor their deletions. Every further export to that directory failed, as if they were lost | The error and the manual name both remedies. The export still fails, because it cannot tell that case from a restored video that was then lost | `TestExportNamesTheRemediesForARetainedVideoThatTheClusterLacks` |
| A node with an old disk never completed a resumable upload whose video was retained, and verified it every minute | It completes | `TestOldDiskCompletesAnUploadWhoseVideoIsRetained` |
| The periodic cleanup and the save of the last level copied and sorted every record, and a pull sorted its whole group | Only the selected records are sorted | `BenchmarkRecordCount` |

## Cost by the number of records

`BenchmarkRecordCount` measures the work in memory, with 64 groups. 1,048,576 records are twice a node's limit.
The load average was near 100, so the times are rough, and the allocations exact.

| Work | When | 1,024 records | 1,048,576, before | 1,048,576, after |
| --- | --- | --- | --- | --- |
| A change of the table | Each vote | 2.7 µs | 2.8 µs | 2.1 µs |
| A group's digest | Each round | 71 ns | 87 ns | 83 ns |
| A group's first page of a listing | Each page | 8 µs | 36 ms, 13 MB | 48 ms, 13 MB |
| The cleanup's scan, without its lookups of tombstones | Every 30 s | Not measured | 1.6 s, 804 MB | 0.5 s, 82 MB |
| The encoding of the last level | Every 8,192 changed videos | 1 ms | 2.7 s, 1,798 MB | 1.3 s, 302 MB |

So a round without differences and a single vote do not depend on the number of records, and the last three rows still do.
At the limit, the last level is 71 MB for each volume, and the node's votes wait for it. That write was not measured on a hard disk.

## What held

| Promise | Fault | Result |
| --- | --- | --- |
| A restore and the expiry never both win | 60 restores around the end of a retention of 3 s | 24 got `204` and stayed readable, and 36 got `410` |
| A record survives the fault budget | The value files of a region plus two machines were damaged, and all nodes killed. After the catch-up, those of all other nodes were deleted | Both listings were unchanged, and every node refused all 16 hidden videos |
| A full disk permits reads, purges and restarts | All disks were full, and all nodes killed | Held. Blocks and restorable deletes got `503`, with the cause |
| Records follow their group | A restart of all nodes in the middle of an exchange, then its cancellation or `rebuild-region` (simulated) | `TestRecordsSurviveADisturbedExchange` |
| No hidden video gives bytes | `HEAD`, ranges, conditional reads, the manifest, and S3's reads and copies | `451` for the bytes, with `no-store` from the nodes |
| Release 0.6.0 keeps working | Both releases' deletes, listings, exports and imports, on an old and a mixed cluster. Then a rollback, and the finalization | Held. Blocks and the retention are refused until the finalization, and the old export wrote no tombstone for a retained video |

## Not fixed

- **A retention can start again after a loss within the budget.** That happened in both runs that damaged a region plus two machines and restarted all nodes. A round counted an intact node as unsynced.
  By reading, that node had raised its disk sequence between its summary and the check of it. The effect is a later purge and a false warning.
- With 12 simultaneous changes of one video, 0 to 4 got `503`, because their ballots keep displacing each other for the 4 s of a request.
- A restore or an unblock of a video that was never hidden takes a record for good, so restoring a whole library can fill the tables. No alert warns of a full table.
- A repeated import fails if the export has a retained video. Its counts equal those of an attempt to undo a deletion, which must fail.
- `GET /state` omits a suspension from `retained_until`, and the listing includes it.
- By reading only: a source that restarts between its summary and a pull can lose unsaved records, and the puller then remembers the summary's digest as merged. It skips that source if the same digest returns.
