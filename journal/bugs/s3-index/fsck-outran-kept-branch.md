# `fsck` deleted what a concurrent `rebuild --keep-branch` needed

**Found by** an independent test of the index's fixes, with deletions delayed by 1 s. The rebuilt database was accepted without its extents and segments.

**Cause.** The batch that releases orphans precedes their deletion, so a rebuild between the two listed them, and no later batch made it outdated. It is the twin of [a bug of collection](collection-outran-rebuilt-copy.md).

**Fix.** `fsck` commits an empty batch after its deletions too.

**Cost.** One batch for each 10,000 orphans. If `fsck` is killed before that batch, the copy stays valid until the next one.

**Tests.** `TestOrphanDeletionOutdatesARebuiltCopy`.
