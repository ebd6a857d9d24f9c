# An index that had been rebuilt with `--until` failed `fsck` after the upgrade

**Found by** an independent test of the index's fixes. The first fix of the replay caused this: `rebuild` then reported two branches.

**Cause.** Release 0.5.0 recorded no discard, and the first takeover superseded only one batch beyond its own.

**Fix.** That takeover also supersedes the later segments that the old rebuild had registered, and unregisters them.

**Cost.** None. Without the database, such a journal still needs `--keep-branch`.

**Tests.** The migration case `DiscardedSegments`.
