# A flipped bit in the database gave wrong bytes

**Found by** an independent test of the S3 index. After one bit of each of 20 small objects had flipped in the SQLite file, all 20 got `200` with wrong bytes, and a checkpoint made that permanent.

**Cause.** Nothing in the database had a checksum.

**Fix.** Schema 2. Every read verifies its rows, and the keys beside an absent one. [The design](../../s3-index-checksums.md) covers the other tables, the migration and the cost.

**Tests.** `TestSQLiteDamage`, `TestPostgreSQLDamage`, `TestFlippedKeyGivesNoWrongResult`, `TestSQLiteMigration` and `TestPostgreSQLMigration`.
