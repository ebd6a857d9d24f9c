# Uploads failed although the cluster could store them

**Found by** independent tests of membership, histories, stress and operations. The manual had the limit of 32 MiB. The results are single runs on local processes.

| Trigger | Cause | Fix | Failed before | After | Test |
| --- | --- | --- | --- | --- | --- |
| A new cell whose nodes have not started | A node without a connection counts as responsive, and only a full disk caused another draw | Ping such targets first, and draw again after any quick failure | 97 and 103 of 468 | 0 | `TestUploadLeavesGroupWhoseNodesFail` |
| A rolling restart during a slow upload | A restart loses staged chunks, and targets were replaced only at the end | Start again on new targets once fewer than four remain | 5 to 8 of 12 | 0 | `TestSlowUploadOutlastsRollingRestart` |
| A group that fills after 32 MiB | Only the gateway's memory could repeat a chunk | Read staged chunks back from the former targets | Not run | Not run | `TestLargeUploadLeavesGroupThatBecomesFull` |
| Short uploads fill a link | They shared the interactive connection with the renewals of leases | Videos above 16 KiB use the bulk connection | 10 of 10 | 0 | `TestShortVideoLeavesInteractiveConnectionFree` |
| An import on a slow link | Its deadline ignored progress | Wait while the node answers probes | 18 to 48 of 64 | 0 | `TestImportWaitsOnlyWhileItsNodeAnswers` |

**Wrong guess: that a failed append reveals each restart.** The first version still lost 6 of 12 slow uploads. A node that restarts between two chunks accepts the later ones, and fails only at the seal.
The answer to a renewal now says whether the target still has chunk 0.

Reserving the declared size would cover a full group, but no restart. Spilling each body to the gateway's disk would cost every upload a write.

**Cost.** A restarted upload crosses regions again. The first upload to unconnected targets takes another round trip.

## A group that was unwritable from the start

An independent test of clients had about a third of its concurrent 8 MB uploads refused after their last byte, with a region down or full and one more node without a usable disk.
Four or five targets remained, so the gateway counted on replacements that were down or full, and had no chunks left when they failed.
It now starts again as soon as disk faults leave the targets short of the durability rule, if it finds other targets. The test is `TestLargeUploadLeavesGroupWithFullUnusedCandidates`.

## Disks that fill exactly at the seal

A failed commit discarded the staged chunks, so a video above 32 MiB had no source left. A target now keeps them under their lease if its disk is full, and the gateway reads them back.
The tombstone of the first ID would free them, so it waits until the upload has ended. Until then a listing can show that ID.
The tests are `TestLargeUploadLeavesGroupThatIsFullAtSeal` and `diskstore.TestStagedChunksOutlastCommitOnFullDisk`. It was not run on real processes.

One run had 2 of 120 small uploads refused at a full group. That did not repeat in 2,880 simulated uploads with three of four groups full.

## Open: the upgrade from 0.3.0

Targets of earlier releases return no staged chunks, and lose them when they restart. So the rolling restart that upgrades them fails a slow upload whose chunks the gateway no longer has,
which keeps 32 MiB for all uploads. No node of this release can get those bytes, unless every gateway spills its uploads to disk. That was not built for a single upgrade, in which 0.3.0 fails the upload too.
`TestSlowUploadOutlastsRollingUpgrade` passes below that size, and is an expected failure above it.
