# A repeated export failed on slow disks

**Found by** an independent review of the export's verification. With every disk delayed by 800 ms, 16 of 16 intact videos were reported as not served.

**Cause.** A node is silent while it verifies. The client allowed 10 s plus 1 s per MiB, and each attempt started again with the same limit.

**Fix.** The limit doubles after each timeout, up to about 10 minutes. A hung node still costs only the first limit.

**Cost.** If all eight attempts stay silent, the failure takes half an hour or more. A node finishes a verification that its client has abandoned.

**Test.** `client.TestVerificationOnSlowDisksSucceeds`.
