# Two slow disks failed the reads of a video with four healthy replicas

**Found by** an independent stress test, and a check of a history under random faults.

**Symptom.** The disks of a video's two holders in one region took 2.1 s per operation, or one did and the other was dead. Every other node of that region answered `503` after 4 s.

**Cause.** A gateway hedged only among its own region's candidates. A resolver read its own disk without a hedge, and then waited for the same candidates.

**Fix.** A call to the local candidates that still waits after 280 ms adds the other regions' candidates to its plan, at the gateway and at the resolver.
The local requests stay open, so an isolated region still gets its slow answer. A resolver reads its own replica for a client through the same call.

Giving up on the slow holders instead was considered. A canceled call yields no latency sample, so under a general overload the limit would never adapt.

**Cost.** While both holders are slow, each gateway fetches across regions by itself, and each range of 1 MiB waits at least 280 ms.

**Test.** `simulation.TestReadGoesFromSlowReplicasToAnotherRegion`.
