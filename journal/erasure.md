# Erasing deleted bytes

## Problem
Release 0.1.0 punched only the whole pages of records from 64 KiB, from a queue in memory, and left the rest to compaction. A segment with
under 1/17 of garbage is never compacted, so a small record among live neighbors stayed for good, as did both ends of a large one.

## Options
The costs are computed, not measured, for 555 KB fragments in 256 MiB segments on a node of 23 TB.

| Option | Cost of one delete on one holder | Finds copies released before the delete |
| --- | --- | --- |
| Compact the segment | Copies 256 MiB: 480 bytes per erased byte | Only if all garbage is compacted |
| Encrypt each record, and delete its key | Cipher work on every read; the key has to be erased too | Only with a key per video |
| Scan the headers of every segment that has new garbage | 480 seeks | Yes |
| **Punch the exact payload of every dead record; scan only after a restart lost the queue** | One `fallocate`, two partial blocks, one fsync | Yes |

`fallocate` zeroes the partial blocks at both ends, so the hole needs no alignment. One counter per segment, `ErasedBytes`, replaces a durable queue:
if it and the queue do not add up to the dead bytes, the segment is scanned. That also covers torn tails, rebuilt indexes and the garbage of 0.1.0,
whose checkpoints lack the counter.

Small records wait up to a minute, because in a wave of demotions compaction unlinks their segments first. Waiting for most of
`delete.erase_within` would batch more, but every restart would then scan half a day's segments, and `explain` would report bytes for hours.

Not measured: the duration of the first scan of a full 0.1.0 node.
