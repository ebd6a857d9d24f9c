# A standby site's gateway deleted the journal that its next import needed

**Found by** an independent test of the index's fixes. The next `rebuild --until` failed with a gap.

**Cause.** Its own checkpoint released the source's videos, and an import cannot restore a deleted one.

**Fix.** An index from `rebuild --until` writes no automatic checkpoint before its first change.

**Cost.** Until then, its journal keeps the names that the source had deleted.

**Tests.** `TestUnchangedImportKeepsItsJournal`.
