# A read that had waited was answered after its video's deletion

**Found by** an independent test of the takedown runbook behind nginx.

**Symptom.** Reads queued on a full link. Their videos were deleted and purged, and 6 to 20 s later the nodes answered them with `206`. nginx cached the answers for an hour.

**Cause.** The gateway looked for a deletion before each fetch, and not after it. A later slice can wait without a limit.

**Fix.** Every wait of the gateway is followed by the same check: for a chunk, a manifest, an admission, a `HEAD` and a promotion's range.

**Cost.** One more lookup in memory per fetch.

**Test.** `simulation.TestReadThatWaitsThroughADeletionIsRefused`.
