# One slow, paused or killed resolver failed the cold reads of its region

**Found by** independent tests of a deployment with network faults, and of overloads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With one node's interface at 10 Mbit/s, up to 69 of 120 views through healthy nodes failed | A gateway waited for a resolver as long as that answered pings, and took its refusal as final | After 2 s, or after a refusal, it also asks the next resolver. If that wins, the view stays with it, and as a candidate it names itself from then on |
| With the resolver paused, a first chunk from start shards took 550 ms | The same wait, which allowed for two round trips between regions | That chunk is hedged after the local latency limit plus 45 ms |
| On full links, the resolver's death failed 82 of 232 later slices | The deadline of 4 s applied to every resolver but the first, and had long passed | It applies only after a resolver has reported a failure. A slice also outlasts a shared fetch that is canceled or refused |

On a full link every resolver is late, and a hedge would add to the cause. The gateway cannot tell the two cases apart, so the second resolver decides: it refuses a hedge
while its own window is full or its recent rebuilds were slow, and reads nothing ahead for one. An older node treats a hedge as an ordinary request.

Skipping a resolver that is suspect or late was considered. Both states are common on busy cores, and a burst would then rebuild its video several times.

**Cost.** A hedge repeats at most 1 MiB, and a change of resolver loses the read-ahead. A hedged first chunk from start shards changes no resolver, and `coralreel_rebuilds_total` omits it.

**Still open.** That first chunk waits for one local hedge if the paused holder is its resolver or the first candidate. Asking two nodes at once would double the shard reads of every cold start, and was not built.
A fixed hedge after 15 ms was tried. It met the test's limit, but in the same run a later range of `TestRequestDoesNotWaitForSuspectResolver` took 478 ms, against a limit of 120 ms.
It would also repeat every start whose disks take longer than 15 ms, so it was not kept.

**Tests.** In `simulation`: `TestViewLeavesASlowResolverThatAnswersPings`, `TestLaterSliceOutlastsTheFetchThatItWaitedFor` and `TestColdStartWithPausedResolver`,
which bounds the wait and marks its rest as an expected failure.
