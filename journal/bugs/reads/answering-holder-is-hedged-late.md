# Open: a holder that answers other calls is hedged late

**Found by** `TestSilentHolderCostsALargeRangeOneRoundTrip`, which failed one run in ten once a longer `demote` had moved its read to a whole second. It has not been shown on real processes.

**Symptom.** A large range whose holder withholds its shard takes 490 ms instead of 220.

**Cause.** The early hedge needs a holder that sends nothing at all, and one that answers a periodic message is not silent.

**Tried.** No fix. That test now starts its read between those messages, with the same limit, and `TestHolderThatAnswersOtherCallsCostsALargeRangeOneRoundTrip` is the expected failure.
It first tried ten other start times, which showed the delay with 5 seeds of 72. It now pings the holder during the read, which showed it with all 48 seeds.
