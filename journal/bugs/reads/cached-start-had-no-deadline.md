# The start of a view had no deadline if its first chunk was cached

**Found by** an independent review of the read path.

**Symptom.** After a prefetch, the loss of a region's replicas and with full links, whole-video requests got their header after a median of 28 s, instead of `503` within 5 s.

**Cause.** `AdmitRange` classified the request as new, and fetched its first uncached chunk with `ReadChunk`. That classified it again, by the index of that chunk, as a view in progress, which has no deadline.
The search for a replica before it had none either, and each range of a request with several had its own.

**Fix.** The admission keeps the request's priority, and its deadline covers the search. The ranges of a request whose first range starts a view share one deadline of 4.5 s.

**Cost.** Such a request now gets `503` on a full link, like one whose first chunk is not cached. A start with several ranges allocates a context.

**Tests.** `simulation.TestStartWithCachedFirstChunkHasADeadline`, which waited 50 s before the fix, and `gateway.TestRangesOfAStartShareOneDeadline`.
