# A hangup lost the IDs of uploads in progress

**Found by** an independent test of the clients. After SIGHUP or a closed standard output, `upload --resume` turned 1,500 files into up to 1,628 videos.

**Cause.** Only SIGINT and SIGTERM let the uploads in progress finish and be recorded. A failed write of one result also dropped all later IDs.

**Fix.** `upload` takes SIGHUP, unless that is ignored, and a failed write for an interrupt. It writes the IDs that it cannot print to standard error.

**Cost.** The process outlives its terminal by up to 10 s, and standard error may then hold IDs, which are credentials.

**Test.** `TestUploadReportsEveryStoredVideoAfterItsTerminalOrOutputCloses`.
