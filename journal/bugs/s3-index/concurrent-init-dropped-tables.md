# An `init` dropped the tables of a concurrent one

**Found by** an independent test of the gateway on PostgreSQL. Both commands failed, and left markers in the cluster, which neither `init` nor `rebuild` accepted afterwards.

**Cause.** The transaction checked for an index without a lock. The other one committed between that check and `DROP TABLE IF EXISTS`. Two rebuilds of an empty database had the same race.

**Fix.** Both commands take an advisory lock before their check. The check queries the catalog, because `to_regclass` answers from a cache that an advisory lock does not refresh.

**Cost.** The second command waits for the first one's transaction.

**Test.** `TestOnlyOneOfTwoCommandsCreatesTheTables`.
