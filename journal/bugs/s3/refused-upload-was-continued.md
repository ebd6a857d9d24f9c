# The gateway sent `100 Continue` before it authenticated

**Found by** a test of public bug reports. With a wrong key, boto3 uploaded 15.6 MB for 62 s before it reported the refusal.

**Cause.** fasthttp sends `100` and reads 8 KiB of the body before it calls the handler.

**Fix.** Its `ExpectHandler` runs a copy of the request with a body whose first read fails, like that of a client that has left. If the handler reads, the request gets `100` and runs again.
Otherwise the copy's response is the answer. This covers every refusal that the header decides, without a list of them.

**Rejected.** Suspending the handler at its first read: fasthttp resets the request under it if the first 8 KiB fail.

**Cost.** Such a `PUT` is authenticated twice, so only bodies above 256 KiB or of unknown length get the trial run. A form carries its credentials in its body.

**Tests.** `TestUploadIsRefusedInsteadOfContinued`, `TestContinuedUploadRunsOnce`.
