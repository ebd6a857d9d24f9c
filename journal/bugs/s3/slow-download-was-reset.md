# A steady download at 24 kB/s was reset after 32 s

**Found by** an independent test of reports about other S3 servers.

**Cause.** A write that accepted no byte for 30 s counted as a stall. Linux resumes a write only once a third of the send buffer is free.

**Fix.** A blocked write checks the client's acknowledged bytes every 2 s, and fails once they have not changed for 30 s. A write that does not block costs nothing more.

**Test.** `TestWriteToASlowReaderContinues`.
