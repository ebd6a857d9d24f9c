# What a tombstone costs

## Problem

Every holder kept every tombstone for ever. Deleting 10,002 small videos on 30 local nodes left 8.1 KB each: 2.6 KB of log on 27 holders,
and 5.5 KB of index. Half of that index was garbage, because Pebble compacts only to keep up with writes.

## Options

| Option | Verdict |
| --- | --- |
| A smaller record on all 27 holders | 2 KB leave 74 bytes each, and the ID alone has 78 |
| Fragment holders keep a hash and the digest | The comparison would stay as it is, but the format changes, and a rollback would count tombstones twice |
| Expire all tombstones after some time | A node that returns later would restore the video |
| Only the nine candidates keep them | Chosen. They alone acknowledge a delete, and they alone count in the quorum |

A fragment holder's tombstone digest no longer equals the candidates', and listing 7 million tombstones at each start would delay it by minutes. But a commit marker
excludes a tombstone. So the holder compares its fragments with the candidate's markers, and lists the tombstones of only those buckets that differ. That needs no
stored state, and also finds a fragment that a delayed write or a returning volume has brought back.

The holder asks with `Inspect`, which candidates answer from memory. Writing the tombstone to them again, as a handoff does, would read its header on nine disks.

## Result

The same deletes, one run each on tmpfs, measured with `du` until it stopped changing:

| | Log | Index | Bytes per tombstone |
| --- | --- | --- | --- |
| Before | 25,720 KiB | 53,316 KiB | 8,100 |
| Expiry on fragment holders, and compaction of an idle index | 8,632 KiB | 8,852 KiB | 1,810, after 70 s |

The two changes were not measured apart. By arithmetic, compaction alone gives 5,400.
