# An independent check of resumable uploads, the list token and the design of blocking

The checker wrote none of that code. It read the code behind each promise, and aimed faults at it in unit tests, and on a local cluster of nine nodes that release 0.6.0 had created.

## Faults in resumable uploads

The earlier tests had one volume, which always served. The first four faults need a second volume, or a fault that lasts. Their tests are in `internal/api/resumable/volumes_test.go`, and fail on the earlier code.

| Fault | Cause | Fix |
| --- | --- | --- |
| One signed URL stored two videos. On the cluster, one `Location` answered with one ID, then with a second, and after a restart with the first | A creation searched only the serving volumes for its key | It searches the failed ones too, and answers `404` |
| A restart lost its uploads if their volume took over 3 s to open | Such a volume counts as failed, so `HEAD` got `404`, and the URL created a second upload | While a volume is opening, an unknown key gets `423` or `503`. That ends 5 minutes after the start, because a stalled disk opens forever |
| After a disk was replaced in a running node, every creation got `503` until a restart, and the old uploads never got `404` | The node remembered that its directory `uploads` existed | A creation checks the directory, and a request the record |
| A bad sector kept an upload at `423` or `503` for 24 h. One in a record, with another errno than `EIO`, stopped all uploads of the node | Every read error counted as transient | The upload is lost, and erased. A lower offset would write to the same sector again |
| `Upload-Metadata` that is not UTF-8 would change in a restart | The record is JSON | `400` |

The second fix has a cost: for up to 5 minutes, a node with an opening volume refuses the creations of signed URLs. A URL that carried its time of issue would avoid that.

### Not fixed

These come from reading the code. The manual now states the first three.

- A disk that is unmounted or failed at the start hides its keys, so their URLs can create a second upload.
- A node that restarts during a completion, and cannot finish it within the upload's lifetime, erases the upload. Its video may be durable, and gets no callback.
- A `DELETE` during a completion answers before the bytes are erased.
- A disk that is restored from a copy can name an ID that was withdrawn later. Its import finds the tombstone, and the node reports that deleted ID as the result. [This is fixed](independent-check-of-late-changes.md#fixed).
- A delivered callback whose disk has failed is repeated every 5 minutes until the node restarts.
- A few fast `PATCH` requests to a node with a stalled disk can hold a gateway's whole budget of 64 MiB for up to 30 s.

## What held on the cluster

Each ran once.

| Check | Result |
| --- | --- |
| One region upgraded | Resumable requests get `409`. Plain signed URLs of either release work on the other |
| No `upload-url.keys` or `callback.keys` | Uploads work, and a `reference` gets a `409` that names the command. A URL of 0.6.0 works after two rotations, and gets `401` after the third |
| The owner in another region is killed during a `PATCH`, paused, or wiped | `503` and `423`, the latter within about 1 s of the pause. The resumed bytes are exact. The replaced node answers `404` |
| Two concurrent `PATCH` requests through two nodes, and a stale one | One `204`, two `409`, and one ID |
| A repeated creation, another length, a changed `reference`, the URL as a plain one | The same `Location`, `409`, `401` and `401` |
| A `reference` with quotes, a newline, NUL, `&signature=` and an emoji | Unchanged in the callback, and escaped in the audit line. No log has the upload's key |
| `DELETE` of a completed upload | The video stays, and its URL gets `410` |
| A list token on 20 requests of both listeners | It lists, verifies and confirms, and `export` succeeds. The other 16 get `401` |

Not checked: Chromium, a proxy, a drained and removed owner, TLS callbacks, the limit of 90,000 records, and the targets for bytes sent and latency. Expiry, the bounds, power loss and a crash at each step were only read, with their existing tests.

## The design of blocking

No history within the model of the register gave two winners. These break [the design's](blocking.md) promises through assumptions that the product does not meet.

| Assumption | History | Remedy |
| --- | --- | --- |
| A request stops when its client gives up (`FailedRequestStops`) | A delete or an unblock waits in the socket of a paused node. The Go client or HAProxy repeats it elsewhere, as both do today. A restore or a block is acknowledged. The node resumes, and runs the first copy with a new ballot, so **a restored video expires, or a block is lifted**. On the cluster, a node began a delete after a pause of 8 s, which its client had given up after 1 s, and the delete took effect | Make these requests conditional on the ballot that the client has read, or give each an ID that the record keeps for long enough. Until then, withdraw "never after a later request" |
| Only a tombstone gives `410` | The `export` of release 0.6.0 takes every `410` for `ErrDeleted`, and writes a tombstone file. The video is restored. Later exports report the conflict and advise an import, which **purges the video**, as does any recovery from that export | Answer a retained video's verification and confirmation with another status, and list it only for clients that ask. That still leaves a delete between the listing and the download |
| The gateway's table evicts only when the logs overflow | It is bounded, and lookups and responses fill it too. With a step that evicts at any time, `hiding` violates "hidden in time" in 8 steps: the gateway pulls the announcement, evicts the record, and fetches from a candidate that has not pulled it yet | Keep an announced record while the log has it, or treat its eviction as a gap. Add the step to the model |
| A candidate knows when no phase counts its lost vote (`PullAfterLossAwaitsTimeout`) | The plan waits 5 s, and checks the deadline only between the phases. A coordinator that pauses within its accept counts a vote that was lost meanwhile, and answers `204` to a restore that an expiry can miss | Compare the elapsed time after the last vote of each phase. A suspended machine's clock may stop, so state that assumption |
| The deadline is not modelled | `DeletedAt` is the median of the voters' clocks. Of 3+3 voters, one region whose clock is far behind can decide it, and the video is due at once | Take the latest of the regions' medians |
| Losses stay within the budget | `hasRecordQuorum` also accepts answers beyond the budget if nothing is hidden. A lost tombstone only brings a video back, but a lost restore lets an older deletion erase it | After such a round, expire nothing in that group for one retention |

The first row's delete and the third row were run. The others come from reading the code.
A record survives a region plus two machines: a durable set keeps one holder, and the four remaining candidates are a read quorum for the replacements.
The plan's read for exports ignores the record, so it must decide whether a list token may read blocked videos.
