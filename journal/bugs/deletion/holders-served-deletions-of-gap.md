# Holders served deleted videos after a long cut

[Lookups that fail closed](../../fail-closed-lookups.md) have since replaced this fix, and ended its open cases.

**Found by** an independent test of scale.

**Symptom.** After a cut with 80,000 deletes, the region that had been isolated served the oldest of them for over 11 s.

**Cause.** No log had them any more. The nodes detected the gap and emptied their caches, but served their replicas until repair had pulled and written the tombstones.

**Tried and undone.** A node that found a gap served a group only once it had pulled its tombstones. That had the cost of the same attempt for a [backlog](pulled-deletions.md):
after 36,000 deletes in a cut, on links of 2 Mbit/s and with a region plus two machines lost, every read in the region got `503` for the last 20 s of the run. That is worse than a late deletion.

**Partial fix.** A node enables lookups for 2 minutes if it finds a gap after its region's isolation, or if its first confirmation after one takes over 2 s, as with a backlog.
A late confirmation alone does not count, because a full link would then delay hot reads without any fault.
Before it first serves a video that was uploaded earlier, it then asks one candidate of each other region for the tombstone. For a video of another cell, a local candidate asks.
Reads wait up to 1 s for the answer and then proceed, so none fails for lack of one. A later answer still purges the video. Answers are kept only in memory, and delete no record.

Twelve clients read for 40 s after the heal, on nine processes with an 80 ms round trip. Each cell is one run:

| Deletes in the cut, link | Reads of deleted videos with `200` after 5 s, before | With lookups | Reads of 20 kept videos over 50 ms, before | With lookups |
| --- | --- | --- | --- | --- |
| 8,000, 2 Mbit/s | 1,701 of 5,436, until 27 s | 1 of 3,241, at 21 s | 0 of 3,076 | 70 of 2,354 |
| 60,000, 20 Mbit/s | 339 of 5,323, until 18 s | 16 of 522, until 12 s | 21 of 2,941 | 70 of 1,982 |

No read of a kept video failed after 5 s, also when a region plus two machines were killed during the backlog.

An independent review found that lookups could fill a slow link: at 3,000 reads/s of 30,000 videos and 2 Mbit/s, 31 and 33 of 60 uploads failed.
A node now runs at most 64 at once, and none failed. The table precedes that limit.

**Cost.** A region that starts seconds before the others enables lookups too. In those 2 minutes, each node's first read of a video waits for a round trip between regions, and up to 1 s on a full link, even if the video is hot. A node remembers 65,536 lookups.
At other times a read costs one more atomic load per chunk. `FindTombstone` is a new method, so a candidate of 0.3.0 or earlier asks for no gateway of another cell.

**Open.** A deleted video is still served after 5 s in these cases:

- Its lookup takes over 1 s, because it waits behind the backlog. A longer wait would again make videos unreadable.
- Its node is already running 64 lookups.
- Repair takes over 2 minutes, or a second cut follows within them.
- The gap follows a pause of the holder, not an isolation.

**Tests.** In `simulation`: `TestHolderServesNoDeletedVideoAfterGap`, `TestRegionWithGapServesLastReplicas` and those of `deletion_lookup_test.go`.
`TestHolderServesNoDeletedVideoIfRepairOutlastsLookups` and `TestBacklogOnSlowLinkMeetsDeletionDeadline` are the expected failures.
