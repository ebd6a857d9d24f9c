# A full cluster never collected the garbage that filled it

**Found by** an independent test of the index's fixes. Every S3 write got `503` for good, where release 0.5.0 recovered after `collection_delay`.

**Cause.** [An earlier fix](collection-outran-rebuilt-copy.md) made collection wait for an empty batch, and after a restart for the takeover. Both need uploads.

**Fix.** If that batch fails, collection confirms the database's markers and continues.

**That fix had two faults,** which the next independent test found:

- It made no copy outdated. A database from `rebuild --until` was accepted later, and its restored objects had no bytes. Collection now deletes a *collection marker* before and after each round.
  That is a derived ID, which needs no upload, and such a database names the next one. Deleting the owner marker or the tiebreakers instead would have worked only once.
- A database that was rebuilt in a full cluster waited for its takeover, and so for good. It now collects if it has discarded nothing, its last batch is durable, and no takeover has followed that batch.
  A journal of release 0.5.0 cannot show that its last batch is durable, so there its presence in the listing counts, as it did in that release.

**Cost.** Each round first waits 15 s for the batch, and leaves two tombstones. A rebuild with `--until` lists the cluster again if that has happened since the last takeover.
A database from `--until` or `--keep-branch` still collects nothing in a full cluster, because the discarded history may need those videos.

**Tests.** `TestCollectionFreesAFullStore`, `TestCollectionInAFullStoreOutdatesAnEarlierCopy`, `TestRebuiltDatabaseFreesAFullStore`, `TestRebuildFromTheFormerReleaseCollectsBeforeItsTakeover`, `TestRebuildWithATimeFollowsManyCollectionMarkers`.
