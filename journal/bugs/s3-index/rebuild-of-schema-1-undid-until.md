# A rebuild instead of the migration replayed discarded changes

**Found by** an independent test of the upgrade. Release 0.5.0 had undone a mass delete with `rebuild --until`, and had had no write since. The new release's `rebuild --replace` then deleted all 20 objects again, and succeeded.

**Cause.** Release 0.5.0 records that decision only in its database, which a rebuild replaced without reading it.

**Fix.** Such a rebuild fails, and names the two ways that keep the decision: the migration, and `--until`. A test of the fix showed that it has to fail until the first takeover after the migration, too,
but not for an outdated backup, which no gateway accepts.

**Cost.** None. If that database is lost or unreadable, so is the decision, as in release 0.5.0.

**Test.** The case of discarded segments in `TestSQLiteMigration` and `TestPostgreSQLMigration`.
