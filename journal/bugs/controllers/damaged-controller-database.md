# A controller with a damaged database panicked at every start

An independent test of membership zeroed the data pages of one controller's etcd database, or truncated it. The process died at each of five starts.

**Cause.** Only a hook in etcd's logger marked the member for rejoining. bbolt panics directly, or faults in its mapping, in a goroutine of etcd.

**Fix.** Before it resumes, a controller reads the whole database with faults turned into errors, and decodes each stored map. If that fails, it rejoins as a learner.
Counting unfinished starts was rejected: repeated power losses would then discard the intact logs of a majority.

**Cost.** One read of the database per start.

**Tests.** `TestCheckDatabaseFindsDamage`, and "damaged database rejoins" in `TestDamageScenarios`.
