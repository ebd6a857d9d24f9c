# A node that was short of memory or connections refused hot views

**Found by** an independent stress test with paused players, and a code review.

**Symptom.** The start of a hot video got `503` from a node that had not cached it, above 1.25 GiB in use or at `http.max_connections`. Release 0.4.0 refused only cold reads for an overload.

**Cause.** The gateway knew only its own cache and replicas. A refused video did not enter the cache, so it stayed refused.

**Fix.** Before either refusal, the gateway asks the region's candidates with a request for no chunks. A video is hot unless they answer with a commit marker, and do not count it as popular.
That request counts as a view, so two refused views a second make a cold video popular within 4 s, through any gateways. It takes no part of the budget for chunks, for which it could otherwise wait.

Paused players of hot videos can themselves use up the memory. So a second threshold refuses them too: the whole allowance of 2 GiB, or `GOMEMLIMIT`.

**Cost.** During a shortage, each uncached start takes one more call inside the region, and a small one takes a goroutine. A refusal can take 400 ms, after which a video without an answer counts as cold.
A node can use more memory than before, up to the second threshold.

**Tests.** `gateway.TestMemoryShortageAdmitsAViewOfAHotVideo`, `TestExhaustedMemoryRefusesAnUncachedViewOfAHotVideo` and `TestUncachedHotReadIsServedWhileColdReadsHoldEveryConnection`, whose backend is told the tier.
`simulation.TestRefusedViewsMakeAColdVideoHot` and its two neighbors cover how a gateway learns it.
