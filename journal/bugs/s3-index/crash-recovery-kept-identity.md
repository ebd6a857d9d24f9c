# An acknowledged object got 404 after a PostgreSQL process had crashed

**Found by** an independent test of the S3 index, with `synchronous_commit = off`, in 16 of 16 rounds.

**Cause.** A server's identity was the start time of the postmaster, which survives the crash of a child. The recovery lost commits, and no gateway took the server for a new one.

**Fix.** The identity includes the time at which the archiver's statistics were reset, which crash recovery does. A session also raises `synchronous_commit` from `off` to `local`.
An unlogged table would show the crash too, but a standby cannot read it. The start time of the checkpointer needs a privilege.

**Cost.** A crash, or `pg_stat_reset_shared('archiver')`, causes a takeover.

**Test.** `TestCrashRecoveryChangesTheServerID`.
