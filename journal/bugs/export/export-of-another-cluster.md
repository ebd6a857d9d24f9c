# One export of the wrong cluster blocked every import

An independent test of backups exported a development cluster into a production backup once. Later exports exited with 0, but each import restored 0 of 30 videos.

**Cause.** The export wrote the other cluster's tombstones, and the import took the first `404` for a wrong cluster key.

**Fix.** Before it writes anything, an export sends `HEAD` for up to 16 IDs of the directory. `404` means another key. `503` for all of them is accepted, so that lost videos do not stop the backup of new ones.
A key fingerprint in the manifest was rejected: existing exports have none, and running clusters of earlier releases report none.
For backups that are already mixed, an import answers its first `404` by trying up to 16 videos. If the cluster accepts one, each foreign file is one failure, and the rest is restored.

**Cost.** Up to 16 requests per repeated export.

**Tests.** `TestExportOfAnotherClusterKeyChangesNothing` and `TestImportContinuesPastFilesOfAnotherClusterKey`.
