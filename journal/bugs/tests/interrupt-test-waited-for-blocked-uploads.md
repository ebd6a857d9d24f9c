# The test of an interrupted upload waited for uploads that its own pipe blocked

**Found by** the fixer of test stability: 1 of about 50 runs timed out with 78 of 80 files stored.

**Cause.** The test was wrong. A write to standard output holds the progress bar's mutex, which each read of a file needs too.
The 40th ID fills the test's pipe, so an upload that has not read its file by then waits for the pipe's reader. With `--concurrency 4` the old test stops at 44 files, and the new one passes.

**Fix.** The test interrupts once 40 videos are stored, which always overfills the pipe. It lists the videos after the command has ended, so it also covers those stored after the signal.
Letting uploads continue behind a blocked output was rejected, because a `SIGKILL` would then lose more IDs.

**Cost.** None.

**Test.** `TestInterruptedUploadReportsTheIDsThatItsBlockedOutputCannotTake`.
