# A holder that answered other calls was hedged late

**Found by** `TestSilentHolderCostsALargeRangeOneRoundTrip`, which failed one run in ten once a longer `demote` had moved its read to a whole second. It has not been shown on real processes.

**Symptom.** A large range whose holder withheld its shard took 490 ms instead of 220.

**Cause.** The early hedge needed a holder that sent nothing at all, and one that answers a periodic message is not silent.

**Fix.** The shards of a large range use the bulk connection, so only that connection's silence counts. Pings and other short calls use the interactive one.

**Cost.** A holder whose disk is slow is hedged sooner, even if it answers other calls. One that delivers other bulk responses meanwhile is still not silent, because the shard may be queued behind them.

**Tests.** `simulation.TestHolderThatAnswersOtherCallsCostsALargeRangeOneRoundTrip` and `rpc.TestInteractiveAnswerDoesNotEndBulkSilence`.
