# Batching releases, and keeping the idle timeout

**Problem.** [The fix of late releases](bugs/tiering/release-after-idle-timeout.md) made a watched video due only when its release was urgent, which bypasses the batch period and the coordinator rank.
The standard mix reads every upload, so each owner started a batch at every scan, and three regions coordinated the same videos.

| Option | Result |
| --- | --- |
| No urgency | A prototype saved 11% of the small mix's CPU on another machine, but releases miss the idle timeout again |
| **Due one period and one rank delay before it is urgent** | Chosen. A periodic batch of the first or second rank releases the replica, and urgency is the fallback |
| The same, with a lead of at most 2 half-lives | 6.4 calls per video in the simulation below, with one seed, instead of 2.1. It narrows the cost below, but does not remove it. Not timed |

The chosen lead is 49 s at the default half-life, of a timeout of up to 32 hours. At a half-life of 2 s it would be 16 s, more than the whole timeout of a video with one view.
So it is limited to half of the time that the video's views add to its timeout.

**Cost.** With a half-life of seconds, an idle video now leaves the fast tier after as little as half of its timeout, which the policy's simulator does not model.
An independent test in the simulation saw a video with 20 views released after 8.75 half-lives instead of 15.75. With such a burst every 12 half-lives, it was released and promoted in each cycle, and before never.
In one run of `simulate --replay` at 2 s, its predictions of demotions, promotions and rebuilds were 6.0%, 7.3% and 4.2% too low. They used to be up to 2.2%, 3.5% and 9.0% too high, and the tolerance is 15%.

**In the simulation,** with 12 nodes and 50 watched uploads a second, a demoted video took 13.4 calls before, and takes 2.0 to 2.1 (`TestWatchedVideosAreDemotedInBatches`).
That test also showed that urgency alone missed the timeout under such a load, probably because a scan waits for the previous batch. The earlier test had only one video.

## The small standard mix at 88,000 reads/s

`TMPDIR=/dev/shm WARM_UP=62s bench/mix.sh bin/coralreel small 88000`, alternating, on 8 cores of an otherwise idle AMD EPYC guest, with one node killed.

| This change alone | 0.4.0 | 0.4.0 with it |
| --- | --- | --- |
| CPU µs per read | 75.5, 71.2, 70.3 | 73.1, 66.6, 65.7 |
| Hot p99, ms | 11.4, 9.9, 10.5 | 10.4, 9.0, 8.8 |
| Cold p99, ms | 172, 166, 168 | 166, 160, 158 |
| Runs that held every limit, and were steady | 3 | 3 |
| Demotion queue at the end | 1,700, 1,900, 1,900 | 4,900, 4,400, 4,200 |
| Seconds that the guest's cores waited for the host | 55, 2, 2 | 10, 2, 2 |

It saves 3 to 7% in each pair, and 6.5% between the medians. The ranges overlap, because the host was busy in the first pair.

**Wrong guesses.** The gain was expected to be the prototype's 11%. And 0.4.0 was expected to fail: on another day it took 76 to 81 µs, and held this rate in one run of three.

| With all other changes, the cheaper cold read among them | 0.4.0 | b3aebf7 |
| --- | --- | --- |
| CPU µs per read | 75.8, 73.2, 77.0 | 62.6, 63.4, 62.1 |
| Hot p99, ms | 11.3, 10.8, 11.5 | 8.6, 8.6, 8.4 |
| Cold p99, ms | 172, 170, 172 | 150, 152, 150 |
| Runs that held every limit, and were steady | 3 | 3 |
| Seconds that the guest's cores waited for the host | 5, 5, 3 | 2, 2, 2 |
