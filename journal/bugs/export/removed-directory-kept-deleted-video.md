# An export kept a deleted video if `deleted/` was removed meanwhile

**Found by** a review during an independent test of backups, and shown by the test below, not on real processes.

**Cause.** The move of the file to `deleted/` took a missing directory for a missing file, and reported success. The bytes stayed under `videos/` until the next run.

**Fix.** It creates the directory, and ignores an error of the move only if the file is absent.

**Cost.** None.

**Test.** `TestDeletedVideoLeavesAnExportWhoseDeletedDirectoryIsRemoved`.
