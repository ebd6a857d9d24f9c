# Scrubbing by segment

The scrubber verified one record at a time in the order of IDs: a seek per record, on one disk at a time. By extrapolation, a year's library took 32 days instead of 14.

| `coldtier -slowdown 4 scrub`, one run each | Disk s/GB | Seeks per record | Reading disks | MB/s per node |
| --- | --- | --- | --- | --- |
| 0.6.0, eight disks | 38.5 | 1.71 | 1.05 | 27 |
| By segment, eight disks | 5.8 | 0.04 | 6.9 | 1,189 |
| By segment, four disks | 6.5 | 0.06 | 3.5 | 532 |

The limit is 5.0 s/GB, so 86% of the time is transfer. Beside viewers each read of 4 MiB takes a seek, which gives 7 s/GB by arithmetic.

## Options

| Option | Result |
| --- | --- |
| List the index's records in the order of the log | Complete by construction, but each window of 128,000 records scans the whole index: 200 scans per cycle on a full disk |
| Scan the log, and look up each record | An index read for each commit marker and tombstone, which have no locators |
| **Scan the log, and consult the index only for what is not intact** | Chosen |

A payload that fails its checksums is verified again by its key, which tells an erased record from a corrupt one. If the invalid bytes of a segment differ from the recorded count,
or the file is short, missing or unreadable, its records are found in the index and verified by key. So only `Verify` removes a record, and a race with a compaction costs only time.

It no longer compares an intact header with the index. A header is bound to its position, so that misses only a lost overwrite, which a rebuild of the index would trust too.

The first version ended a cycle only at the newest segment. A review found that a log which grows faster than it is scrubbed then never returns to its old segments.
A cycle now also ends after 1.25 times the volume's content. Fixing its last segment at its start would have left a new record unverified for up to 1.5 intervals.

A walk over the index remains, for the replicas' digests, misplaced records and outdated trailers. A segment counts as at most an eighth of a cycle, so that a nearly empty disk is scrubbed between frequent restarts.
