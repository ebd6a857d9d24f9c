# A batch delete took effect and answered `500`

**Found by** an independent test of reports about other S3 servers.

**Cause.** The library refuses to send over 4 MiB of XML that it has encoded. A listing of 1,000 long keys with escaped characters failed too.

**Fix.** The gateway encodes the result of `DeleteObjects`. The library has no hook for that, so the gateway rebuilds that route from the library's controller and middlewares.
A listing that would not fit has fewer keys.

**Test.** `TestResponseMayExceedTheLimitOfTheLibrary`.
