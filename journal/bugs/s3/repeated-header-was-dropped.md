# A second `Cache-Control` line was dropped, so a private object became public to caches

**Found by** an independent test of the S3 protocol.

**Cause.** The library reads the first line of a header, and the first value of a parameter.

**Fix.** The lines of a list are joined with commas before the library sees them, which is also their form in a signature. A change with different values for any other option gets `400`.

**Test.** `TestRepeatedHeaderLosesNoValue`.
