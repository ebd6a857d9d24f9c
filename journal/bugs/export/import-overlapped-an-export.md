# An import beside an export succeeded without restorable S3 names

**Found by** an independent test of backups. A scheduled export completed during an import of its directory. The import exited with 0, and neither the earlier nor the new manifest could be rebuilt.

**Cause.** The import read the manifest once. New files in the groups that it had yet to reach made up its count for those that the export had dropped.

**Fix.** It reads the manifest again at its end, and fails if `s3_time` has changed. A lock would have failed every backup during an import of several days.

**Cost.** Such an import has to be repeated, which sends only the missing videos.

**Test.** `TestImportFailsIfAnExportReplacesItsS3Names`.
