# `fsck` reported another database's changes just after the migration

**Found by** an independent test of the upgrade from release 0.5.0. If that release had once run `rebuild --until`, the upgrade's last step failed on a correct index, and advised a rebuild.

**Cause.** Only the end of the first takeover, about 4 s after the gateway's start, recorded the discarded batches in the head.

**Fix.** Until then, `fsck` and `replace-markers` read them from the table in which schema 1 registered them.

**Cost.** None.

**Test.** The case of discarded segments in `TestSQLiteMigration` and `TestPostgreSQLMigration`.
