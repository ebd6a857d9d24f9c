# A burst rebuilt a kilobyte video twice in one region

**Found by** repeating `TestCrossRegionTraffic` on starved cores: 1 of 98 runs counted four rebuilds. With one random node paused for up to 100 ms, 46 of 240 bursts did.

**Cause.** For a kilobyte video's first read, the first candidate named a resolver without the [agreement](second-resolver.md) of the others, to save messages.
A gateway that hedged or avoided that candidate asked the second, which chose at another time, and so often another node.

**Fix.** The exception is removed. With the same pauses, none of 240 bursts then had a fourth rebuild.

**Cost.** Two local calls per cold read of such a video. The small mix at 12,000 reads/s on 30 nodes took 187 and 188 CPU µs per read, against 180 and 191 in alternating runs before.
Its cold reads took 137 ms at the median instead of 131. The peak rate was not measured again.

**Test.** `simulation.TestSmallVideoHasOneResolverIfGatewaysAskDifferentCandidates`.
