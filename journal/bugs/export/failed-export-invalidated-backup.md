# A failed export invalidated a complete backup

An independent test of backups ran the scheduled export once more after the cluster had died. Every later import exited with 1, and no longer checked for missing files.
It also found that a truncated `manifest.json` stopped both commands, although every video was intact.

**Cause.** The export overwrote the manifest with an incomplete one before its first request. Both commands took any error in reading the manifest for "not an export".

**Fix.** A complete manifest stays until a later run completes. Its counts stay checkable, because an ID never leaves an export: it keeps its file or gets a tombstone.
A lower bound alone would let a file that a failed run added hide a missing one, and a recount at the end of a run would not survive `SIGKILL`.
So a run marks each new ID under `incomplete/added/` first, and an import leaves the marked IDs out of its count.
A directory that has exported files but no valid manifest counts as an incomplete export.

**Cost.** One empty file and three directory fsyncs per new ID in a repeated export. The format is still version 2.
After a failed run that added videos, 0.3.0 imports all of them and exits with 1, as it did before.

**Tests.** `TestFailedUpdateLeavesExportCompleteAndCounted` and `TestDamagedManifestImportsAndIsRepaired`.
`TestInterruptedUpdateRestoresNoDeletedVideo` expected "did not finish", and now expects success with the same counts, and a failure once a file is missing.
`TestInterruptedUpdateOfUnfinishedExportFailsImport` keeps the former expectation for the case in which no run has completed.
