# `demote --keep-pins` failed for videos that release 0.4.0 had pinned

**Found by** an independent test of upgrades.

**Symptom.** During an upgrade from 0.4.0, each such video failed with "the lease has expired", however often the command was repeated.

**Cause.** Release 0.4.0 omits the pin from its vote, and refuses the release with the status of an expired lease.

**Fix.** Before the upgrade is finalized, the coordinator asks a holder that refuses in this way for its explanation, which names the pin.

**Cost.** One call per such video. Its replicas in regions without a pin are released.

**Test.** `TestReleaseReportsPinThatVotesOmit`.
