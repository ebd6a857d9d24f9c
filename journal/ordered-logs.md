# Ordering each log by bucket

## Problem

A repaired fragment took 16 seeks, because the fragments of an inventory bucket arrive hours apart. A batch of a repair is a run of one bucket in the order of upload times,
and a source loads adjacent records with one seek. Nothing made them adjacent.

## Options

| Option | Seeks per repaired fragment | Cost | Result |
| --- | --- | --- | --- |
| Read in the order of the sources' logs, sorted per disk | By arithmetic, no better than half the disk time | None | A source needs at most 56% of its records for a machine, and 7% for a disk. Reading through the gaps takes as long as the seeks. An earlier prototype gained 16% |
| Rewrite the oldest 7 GB by bucket, commit `8a717305` | 10.6, 8.3 and 6.3, while it was still running | Disks 67% busy, and first chunks at 437 ms | Fresh writes made its output count as unordered, and a handoff's order of IDs as ordered |
| **Rewrite the short runs of one bucket at a time** | [Measured](repair-at-disk-speed.md#with-ordered-logs): 2.7 to 4.2, with the probes | 4.5 seeks and 42 ms per fragment, once | Chosen |
| Demote eight videos of a group together | 4, by arithmetic | Each waits 400 s longer | They have eight buckets, so eight disks and eight pages of a repair. It needs IDs whose bucket follows the time, and does nothing for stored data |
| Write new fragments to the fast disk, and move them to the hard disk in runs | As the chosen one | By arithmetic 28 GB of flash per node | Not built. See [the seeks of writes](seeks-of-writes.md) |

## The design

[The store's README](../internal/storage/blobstore/diskstore/README.md#ordering) has the rules. These differ from the prototype:

- **The survey measures what a repair would pay.** It sorts the bucket's index entries as repair does, and counts the seeks. So it needs no rounds, and it finds any disorder, whatever wrote it.
- **A move is a replacement, with a drop of the source.** The prototype used compaction's step, which logs none. The source is erased before the next checkpoint, so a replay that skips a corrupt copy counted the erased source as a fragment.
- **Reads have repair's class, in pieces of 1 MiB, and erasures pass the queue.** Each hole leaves two dirty pages, and the prototype's `fdatasync` sent all of them to the device at once.
- **Buckets take turns,** so that old segments are unlinked. Until then their headers divide the free space into pieces of one fragment.

## Where its time goes

`coldtier -disks 8 -videos 1680 -buckets 1 replacement ordering`, on 32 cores, without views or a slowdown.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Stored; moved (GB) | 26.4; 21.6 | 26.4; 21.5 |
| Last move (s), of which up to 30 precede the first survey | 45 | 48 |
| Per fragment: read seeks; write seeks; flushes | 1.0; 2.7; 0.8 | 1.0; 2.8; 0.8 |
| Disk time per fragment; its transfers alone (ms) | 42; 5.7 | 43; 5.7 |

Two of the write seeks are the ends of the hole. The bytes that stay are, by the rules, fragments of 3 MiB or more, and fewer than four short runs between such.
In a large library each source is in another segment, and the erasures of a move share one journal commit.

**Ordering spends more seeks than it saves.** A video's 27 fragments cost 120 seeks once. At 4% of the disks lost per year, its repairs save 14 a year.
It buys a shorter time with less redundancy, for 1% of the disks' time at the fleet's rate of 0.25 fragments per disk and second. By extrapolation, a disk that has 2.4 TB from release 0.6.0 needs 20 days at a tenth of its time.

## Copies and runs in a large bucket

Simulated by `TestOrderingCopiesFewTimes`, with 4,000 fragments. A late one arrives after up to 1,000 of its successors.

| Copies per fragment; fragments per run | None late | 5% late | All late |
| --- | --- | --- | --- |
| 570 KB | 1.01; 39 | 1.00; 10.5 | 3.05; 6.4 |
| 66 KiB or 200 KiB | 1.02; 40 | 1.04; 11.5 | 3.75; 8.7 |

At first only bytes made a run long. An independent check then simulated 2.2 to 14 copies of 66 KiB fragments, so eight fragments now count as long too.
Late fragments stay single, and each splits a run. A repair that took its order from a source's positions would not mind them.

## Wrong guesses

- I expected the drops to protect a rebuild of the index, and wrote a test for that. It passed without them, because a replay skips an erased payload.
- Compaction undid the order twice: it sorted each step by ID, and a dead source in the same segment pulled its copy into an earlier step.
- The first benchmark ended in its timeout. Ordering on disks that are four times slower takes minutes, so the slowdown now changes between scenarios.

## Limits of the evidence

The library has 14 videos per bucket, all in one bucket per group, and the file systems are nearly empty. On a full, aged ext4, a run may not be contiguous on the platter. No real hard disk was measured, nor the first chunks of views during ordering.
