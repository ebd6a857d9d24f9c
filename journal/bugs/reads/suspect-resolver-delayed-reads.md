# New requests waited for a resolver that was already suspect

**Found by** an independent review of the [agreement on a resolver](second-resolver.md). After a resolver hung, ranges took 300 to 520 ms instead of 85 to 130, and starts 110 ms instead of 3.

**Cause.** To avoid a second rebuild on busy cores, a gateway kept a suspect resolver, even for a range that no other request shared.

**Fix.** A request that begins beyond every earlier one skips a suspect resolver. A start from start shards hedges it at once, which crosses no region.

**Cost.** A falsely suspect resolver can have such a range, and its read-ahead, rebuilt twice. Shared ranges, and the later ranges of a request, still wait until the resolver is unresponsive: at most 280 ms.

**Test.** `simulation.TestRequestDoesNotWaitForSuspectResolver`.
