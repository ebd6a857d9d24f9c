# An export succeeded although the cluster had lost videos

An independent test of backups wiped every node. The repeated export counted 16 of 16 lost videos as present, and exited with 0.

**Cause.** For an unlisted video the export relied on `HEAD`, which then meant only "no tombstone". For a listed one it only verified the local file, although one commit marker suffices to be listed.

**Fix.** `HEAD` now confirms that a video is readable, and the export sends it for every intact file, listed or not.

**Cost.** One `HEAD` per existing file in a repeated export. For a cold video the cluster fetches a chunk to answer it.

**Test.** `TestExportReportsLostVideosThatAreStillListed`.
