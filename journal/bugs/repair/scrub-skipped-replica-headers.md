# The scrubber skipped the headers of replicas

**Found** by an independent test of storage. It missed 60 of 60 corrupt headers, and an index rebuild then unlinked the intact payloads.

**Cause.** `VerifyReplica` compared only the payload with the ID.

**Fix.** It first has the store verify the record, as for every other kind. The check before a handoff uses the same function.

**Cost.** One more pass over a replica per verification.

**Tests.** `TestScrubVerifiesEveryRecordWithinInterval`.
