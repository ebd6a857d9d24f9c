# A copy within one PostgreSQL server did not take over

**Found by** an independent test of the index's fixes. After `CREATE DATABASE ... TEMPLATE`, both databases acknowledged writes, and a rebuild lost ten objects.

**Cause.** The copy had the start time and the file node of its original, and so its identity.

**Fix.** The identity includes the database's OID.

**Cost.** One more catalog lookup in each statement that reads the identity.

**Tests.** `TestTemplateCopyHasAnotherServerID`.
