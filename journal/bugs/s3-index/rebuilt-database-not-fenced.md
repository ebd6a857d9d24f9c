# A rebuilt database lacked acknowledged writes, and was accepted

**Found by** an independent test of the S3 index. 20 of 72 databases that were rebuilt beside writes named no marker, and were never refused. One from `--skip-unreadable-markers` survived a later batch. A rebuilt database also answered `404` for a write of the former primary until its own first write.

**Cause.** A batch deleted its marker while it uploaded its segment, so a missing marker told a rebuild nothing. Skipped markers were forgotten. A rebuilt database got full read leases without a takeover.

**Fix.** A batch deletes its marker after the upload, and its segment names the next one. A rebuild confirms that marker, or lists again, and is outdated from the start if a writer has overtaken it. It keeps confirming a skipped marker. It counts as a new server, and `replace-markers` causes a takeover.

**Cost.** The deletion and the confirmation no longer overlap the upload, so each batch takes longer. A gateway on a rebuilt database fences the original at its start, not at its first write.

**Tests.** `TestRebuildBesideWriterIsOutdated`, `TestRebuildDuringSlowUploadIsFenced`, `TestSkippedMarkerDoesNotKeepACopyValid`, `TestRebuiltDatabaseConfirmsEachReadUntilItsTakeover` and `TestImportWithoutMarkersCanBeFenced`.
