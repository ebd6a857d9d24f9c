# A second import omitted the writes that were made during the first export

**Found by** an independent test of the index's fixes. If the source had been idle since, 10 of 15 objects were absent or old, with exit code 0.

**Cause.** The first `--until` had discarded those batches, and the lineage did not tell a discarded batch from an ancestor.

**Fix.** The lineage lists discards separately. A rebuild with `--until` fails if an earlier one has discarded changes before its time, and `--keep-branch` can name them. Restoring them silently would undo the repair of an accidental deletion.

**Cost.** Such a rebuild needs `--keep-branch`, until `fsck` has deleted the discarded segments.

**Tests.** `TestSecondImportDropsNoWriteOfTheFirstExport`.
