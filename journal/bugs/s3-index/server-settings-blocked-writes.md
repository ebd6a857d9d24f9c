# Ordinary settings of PostgreSQL made writes fail

**Found by** an independent test of deployments. At `repeatable read`, up to 28 of 4,754 writes got `503`. With a publication of all tables, every write did. PgBouncer 1.18 refused every connection.

**Cause.** The code assumed `read committed`. `s3_pending` had no key, which a published table needs for a deletion. The planner's settings were startup parameters, which PgBouncer does not pass on.

**Fix.** Each connection sets what it depends on with one statement, including the server's timeouts, which would end a migration or a rebuild. `s3_pending` has a key.

**Cost.** One more round trip for each new connection.

**Tests.** `TestSessionOverridesServerSettings` and `TestWritesSucceedInAPublishedDatabase`. PgBouncer was checked once with real processes, in session mode, and has no test in CI.
