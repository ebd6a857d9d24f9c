# One stray file stopped an import

An independent test of the operator's tools put `Thumbs.db` into `tombstones/`. The import named the file, and restored none of 20 intact videos.

**Cause.** A stray file ended the listing of its tree, also in an export, and any failed tombstone ended the import before the first video.

**Fix.** A stray file is one failure. An import continues with the videos after failed tombstones, and itself skips each video that has a tombstone in the export. It costs two `stat` calls per video.

**Tests.** `TestStrayFilesStopNoVideo` and `TestFailedTombstoneNeitherStopsImportNorRestoresItsVideo`.
