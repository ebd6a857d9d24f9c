# Large views got `503` while cores were idle

**Found by** the benchmark of the real-size mix, and an independent stress test with a neighbor that computes in bursts.

**Symptom.** Views of real-size videos, hot ones too, were refused from about 60% use of the cores. After an overload the refusals lasted for up to 11 s.

**Cause.** The pacer took the scheduling delay for a lack of cores. Bursts of other processes cause that delay at any load, and no lower rate removes it.
So the rate fell to its minimum, responses queued behind it, and that queue started the refusals. [Four fixes](../../goodput.md#large-videos-nothing-was-kept) changed the thresholds of the same signal, and failed.

**Fix.** A second signal: the idle time of the cores on which the node may run, from `/proc/stat`, and its own use of `GOMAXPROCS`. Below 90% of both, a response waits at most 50 ms per slice, and nothing large is refused.
The limit therefore also ends within half a second of an overload, however clients retry.

Twelve nodes on a busy shared machine, in alternating runs. Its speed varied by a factor of two, so only large differences count.

| Load | Before | After |
| --- | --- | --- |
| Hot views on two cores beside that neighbor: the first rate with refusals, and the use of the cores then | 46/s at 92%; 52/s at 88% | 69/s at 93%; none up to 92/s at 98% |
| The mix from empty caches on two cores at 130 reads/s: failed reads, and the use of the cores | 152 at 97%; 313 at 91%; 122 at 80% | 250 at 96%; 150 at 87%; 8 at 63% |
| The same at 220 reads/s, with the cores 92 to 97% busy | 1,085; 995 | 700; 538 |
| `bench/goodput.sh` on one core at 420 reads/s, three times the base of 140: goodput, and the time to recover | 238; 7 s | 226; 2 s |

Filling the caches saturated these cores for seconds, so the mix still had refusals.

**Cost.** One more file to read twice a second, while clients make requests. The first half second of an overload is not paced beyond those 50 ms.
A node under a CPU quota saw idle cores, and refused no large view, which has [its own fix](cpu-quota-refused-nothing.md).

**Tests.** `gateway.TestHotViewsAreAdmittedBelowSaturation`, which now also limits each view to 100 ms, `admission.TestLimitOfLargeViewsEndsWithTheSaturation` and `scheduling.TestSaturationNeedsBusyCoresOrEveryProcessor`.
