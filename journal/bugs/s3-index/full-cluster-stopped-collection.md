# A full cluster never collected the garbage that filled it

**Found by** an independent test of the index's fixes. Every S3 write got `503` for good, where release 0.5.0 recovered after `collection_delay`.

**Cause.** [An earlier fix](collection-outran-rebuilt-copy.md) made collection wait for an empty batch, and after a restart for the takeover. Both need uploads.

**Fix.** If that batch fails, collection confirms the database's markers and continues. The batch stays pending, and makes every copy outdated once uploads succeed. Only a rebuilt database still waits for its takeover.

**Cost.** Each round first waits 15 s for the batch. When space returns, that batch races with the takeover of a copy from `rebuild --until`, if a gateway runs on both.
A database that is rebuilt in a full cluster collects nothing until an operator frees space.

**Tests.** `TestCollectionFreesAFullStore`.
