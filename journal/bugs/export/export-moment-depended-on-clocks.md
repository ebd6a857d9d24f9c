# A wrong clock made an export restore older S3 names

**Found by** an independent test of the S3 gateway. With the exporter 80 s behind, 30 of 40 objects were wrong after the import, and every command exited with 0.
A gateway whose clock was ahead had the same effect.

**Cause.** The export named its moment by a time, and `rebuild --until` compared that with the time of the gateway that wrote each batch.

**Fix.** The export lists the journal before it lists the videos to copy, and writes those IDs into the manifest. `rebuild --manifest` replays their segments,
and the ancestors that the listing passed too early. Every batch that was acknowledged before the export is in the first listing, and whatever a listed batch needs is in the second.
The rebuild also refuses a cluster that lacks a listed video, as after an interrupted import.

**What failed.** The first fix took the later of the exporter's time and a node's, and made the manual demand clocks within 3 s. A gateway that was ahead of both
still shifted the moment, and the export cannot see its time, because the journal is encrypted.
The second version skipped the first listing in a cluster without an S3 tombstone, but those of an idle index expire.
It also accepted a listed video that the destination had deleted, which an independent test noticed in the code: after `fsck --delete-orphans` at a standby site, that can be the last segment.
The correction then refused the listed videos of another `names.key`, which the next test found (`TestManifestMayListJournalVideosOfAnotherKey`).

| Not chosen | Why |
| --- | --- |
| Select segments by the time in their IDs, or stamp batches with a node's time | It moves the dependence to the nodes' clocks |
| Put each segment's time outside the encryption | The times would have to rise along the journal, so one fast writer would leave all later batches in the future |
| End at the last batch whose retired marker has a tombstone in the export | It needs no list. But tombstones are not written atomically, so an interrupted update would name a moment between two exports |

**Cost.** A second listing of the videos instead of a wait of 3 s, and about 110 bytes of manifest for each journal video. An export of release 0.5.0 still needs `--until`.

**Tests.** `TestManifestFixesTheRestoredMomentWithoutAClock`, `TestListedMarkerSelectsTheParentOfItsBatch`, `TestRebuildRefusesAnImportThatLacksTheLastSegment`, `TestRebuildRefusesAnImportWhoseLastSegmentWasDeleted`,
`TestManifestNamesOnlyTheJournalThatPrecedesTheCopy`, `TestExportNoticesDeletedVideoOfANodeWithAFastClock`, `TestS3ExportOfPreviousReleaseIsRestoredAndUpdated`.
