# Two unexplained violations in recorded histories (open)

**Found by** an independent check of clients' records at c965103: 14 runs with 283,001 reads, 19,025 uploads, 14,187 deletes and 585 faults.
They had no lost video, no wrong byte and no read of a deleted video.

| Violation | Runs | Circumstances |
| --- | --- | --- |
| `explain` said "deleted and erased", but a segment had the video's first bytes 181 s after the delete, with `delete.erase_within` at 1 minute | 1 of 14 | The node was killed about 0.4 s after the delete. An earlier check traced the same report to a live duplicate of the upload, which was not ruled out here |
| A region kept no replica of pinned videos | 2 of the 5 with corruption | Corrupt records and restarts. It may be the known loss of a region's saved pins |

Neither has a known cause, an attempted fix or a test.
