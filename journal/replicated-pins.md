# Pins replicate like tombstones

## Problem

Pins had their own, weaker replication: two of one region's three candidates, a version that five nodes [reserved in memory](bugs/tiering/pin-versions.md), a demotion record only where one seemed necessary,
and an exchange every 5 s. Four expected failures followed, three of them inside the fault budget:

| Failure | Cause |
| --- | --- |
| A region lost a pin with three disks | No other region had it |
| A later request lost against an earlier one | Five answers need not include the two nodes that store the version |
| A late `promote` undid a `demote` | That demotion had no record |
| An absent holder kept its replica | Demotions stopped being recorded at 24,576, so that an import could not fill the table |

## Options

| Option | Result |
| --- | --- |
| A further patch for each | Six earlier entries did that, and each left a narrower case |
| etcd | The fault budget can destroy all three controllers, and `promote` runs in bulk. Not built |
| A record kind in the blob store | Records there are written once, and a pin changes. It needs a new index format. Not built |
| One mergeable record on all nine candidates | Chosen. It reuses the durability rule, the read quorum and the repair round |

A request reads a read quorum, writes `max(clock, highest + 1)`, and moves replicas only once that write is durable. Import and `bench prepare` write no record, so `demote` can always write one.
The regional majorities and the exchange are gone, and so is the code that guessed what nodes of 0.3.0 had done.

## What the first rules missed

- **A removed record takes its version with it.** Eight candidates evict a demotion whose coordinator's clock was ahead. The next `promote` reads nothing, takes its own clock, is acknowledged,
  and then loses against the ninth candidate's copy. The first model had two requests and no eviction. `TestLastAcknowledgedRequestWinsAtAnyClockOffset` adds evictions and pulls, and failed after 37 cases.
  A table now keeps the highest version that it has removed, and reports it for every video. The model then passed 20,000 cases. A replaced disk learns that floor only with its next pull.
- **Pulls undo evictions.** Each restored demotion would reset the heat again. A table declines evictable records that are no newer than its last eviction, and skips a peer whose digest it has already pulled.
- **A pull must not fail for lack of space.** It gates the group's reads. So it exceeds the table's capacity if need be, and does not wait for the save. A candidate instead answers reads of pins only once this process has pulled.
- **The record arrives before the stripe.** It makes replicas due, so the policy would encode the video a second time, and would go on with a `demote` that was refused. It now affects only replicas with a commit marker.
- **The regional majority hid a slow path.** It made `demote` wait for a stalled disk's report. Without it, three attempts each skipped that holder, and
  `TestForcedDemotionSucceedsWhileRequiredCandidateCannotDrop` took 10.3 s against its limit of 10 s. A forced release now waits 3 s longer for its last holder.
- **Holders now finish a `demote` whose coordinator has failed.** Two tests that expect replicas to stay therefore also block the policy's own commits, or the repair of commit markers.
- **The coordinator's clock ended the pin.** 0.4.0 sent a duration, but a mergeable record needs an absolute end. A coordinator that was behind by more than the duration wrote an expired record, and every candidate acknowledged it.
  Refusing such a record would have left that node unable to promote. The read now returns each candidate's clock, and the request uses their median (`TestPinLastsItsDurationAtAnyClockOffsetOfOneNode`).
- **A full disk cannot save the record that lets it free space.** With every disk full, `demote` of a promoted video got `503`, where 0.4.0 succeeded. It now releases after such a write, and repeats the write
  with the same version before it acknowledges (`TestDemotionFreesSpaceForItsRecord`). Records could have used the space that is kept for tombstones, but a bulk `demote` would then block deletes.
- **A start cannot date its replicas.** It repeated each stored demotion, so a crash of both primaries released the replicas that later views had created.
  The first fix cancelled that demotion when another node asked for a vote. Two holders that had crashed during an acknowledged `demote` then kept their replicas (`TestHoldersThatCrashBeforeReleaseFinishAcknowledgedDemotion`).
  Now the heat is saved within about a minute of such a promotion, which costs at most one snapshot a minute (`TestCrashOfRegionKeepsReplicasPromotedAfterDemotion`).
  If both primaries crash before that, they release the replicas, and further views promote the video again.

## Storage

0.4.0 rewrote its whole table for each request, up to 3.2 MB. A full table now has 20 MB. Three values hold at most 256 records, 8,192 records and the whole table, and a save rewrites the lowest that suffices.
By calculation, a full table then costs about 13 KB per unbatched request. An append-only log would write 90 bytes, and was drafted, but needs a second way to write values on every volume.

## Cost

Each run moved 10,000 videos of 8 KB on a local cluster of 30 nodes, with 80 ms between regions and 512 videos in progress. The releases alternated, three times each. CPU is that of the nodes; the first three rows include the controllers.

| Operation | 0.4.0 | Now | CPU seconds, 0.4.0 and now | Machine |
| --- | --- | --- | --- | --- |
| `demote` of hot videos | 21.9 to 27.2 s | 14.8 to 16.7 s | 27 to 34, 24 to 27 | 32 idle cores |
| `demote` of pinned videos | 17.9 to 24.1 s | 13.6 to 14.4 s | 42 to 48, 32 to 33 | The same |
| `promote`, one video per request | 14.2 to 16.1 s | 16.6 to 18.5 s | 131 to 150, 180 to 200 | The same |
| `promote`, as each release's command sends it | 13.1 to 16.4 s | 9.0 to 9.9 s | 123 to 138, 38 to 43 | 16 shared cores, tmpfs |

The first three rows were measured while the levels were still part of `STATE`. `demote` writes one batch of records while it encodes, and no longer reserves a version per video.
`promote` needs one more round trip, which made it 17% slower in the median. So the command now sends up to 16 videos or 32 MiB per request. A caller of the API should batch too.
Both commands also keep 24 to 128 videos in progress instead of 16. The table leaves that gain out. Real-size videos were not timed.

## Upgrade

A new node refuses both commands until the upgrade is finalized, but does its part for a coordinator of 0.4.0. It stores its region's entries in the old format, and pushes them in each repair round, because an old node pulls nothing.
Refusing those calls would have been shorter, but an import through an old node uses the same release.
