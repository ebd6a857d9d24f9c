# A standby site's gateway deleted the journal that its next import needed

**Found by** an independent test of the index's fixes. The next `rebuild --until` failed with a gap.

**Cause.** Its own checkpoint released the source's videos, and an import cannot restore a deleted one.

**Fix.** An index from `rebuild --until` runs neither expiry nor an automatic checkpoint before its first change.
The first fix spared only checkpoints. A second test showed that expiry then made the first change by itself, and deleted an extent that the source had since copied.

**Cost.** Until then, its journal keeps the names that the source had deleted, and no lifecycle rule applies.

**Tests.** `TestUnchangedImportKeepsItsJournal`.
