# `download` ignored SIGTERM while its output was blocked

**Found by** an independent test of the clients.

**Cause.** The signal only canceled a context, which ends no write to a full pipe. `list`, `upload`, `delete` and commands such as `promote` and `routes` had the same fault.

**Fix.** These commands exit with 1 at most 3 s after the signal has canceled their requests. A writer that fails on cancellation was considered, but an interrupted `upload` must still print its IDs.
A failed `download -o` no longer syncs the temporary file that it is about to remove, so a slow disk does not delay that removal.

An independent review found two faults in the first version: `upload` dropped 366 of 1,500 IDs that a slow reader had yet to take, and a blocked one survived SIGHUP.
It now writes those IDs to standard error, the exit waits while results are reported, and SIGHUP starts the same timer (`TestInterruptedUploadReportsTheIDsThatItsBlockedOutputCannotTake`).

**Cost.** Output that the reader has not taken by then is lost, and no message says so, because standard error may be the same pipe.

**Test.** `TestDownloadEndsOnSIGTERMWhileItsOutputIsBlocked`.
