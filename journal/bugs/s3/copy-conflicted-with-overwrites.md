# A copy without conditions got `409` while its source was overwritten

**Found by** an independent test of reports about other S3 servers.

**Cause.** The writer refused a copy of any version but the one that the gateway had looked up, and a queued overwrite won each of four attempts.

**Fix.** Unless the copy has a condition on its source or asks for a checksum, the writer copies the current version. The others still depend on one version, and can get `409`.

**Test.** `TestCopyOfAnOverwrittenSourceSucceeds`.
