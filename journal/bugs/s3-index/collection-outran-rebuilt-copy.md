# Collection deleted what a database from `rebuild --until` needed

**Found by** an independent test of the index's fixes. Beside an idle gateway, such a database lost the bytes of 5 of 20 objects and the start of its journal, and was then accepted.

**Cause.** Collection deleted videos without a batch, so no marker changed.

**Fix.** Collection commits an empty batch before and after each round of deletions, which makes every copy outdated. Empty batches alone make no weekly checkpoint due.

**Cost.** Two batches for each round. The first version required them, so [a full cluster stayed full](full-cluster-stopped-collection.md).

**Tests.** `TestCollectionOutdatesARebuiltCopy`.
