# The owner names the resolver, without a vote

**Problem.** Every cold view waited for a [vote of three candidates](bugs/reads/second-resolver.md), although most videos have one reader. For a kilobyte video that was two of its four calls besides the shard reads.

| Option | Outcome |
| --- | --- |
| Each candidate decides alone | [Tried before](bugs/reads/small-video-had-two-resolvers.md): 46 of 240 bursts with a short pause rebuilt twice |
| The shard reads tell the candidates who resolves | Not built. It needs no message, but a batch delays it by up to 36 ms, which is when a hedge arrives |
| A small video's resolver depends only on its ID | Left to the [event loop](event-loop.md), because it multiplies the calls for shards, and a call is still expensive |
| Gateways skip the candidate, by a published filter of replicas | Not built. That design needs no filter |
| **Only the first candidate decides, and the others ask it** | Kept |

**Design.** A candidate that a gateway has hedged to proposes a resolver to the earlier candidates, and adopts the first answer. The resolver of a video with several chunks or a second read is announced, and nobody waits for that.
Both use the vote's message, so a node of release 0.4.0 still gets its votes, and no format version is involved.

**Measured** alone, with `bench/mix.sh`: the small mix at 72,000 reads/s on 8 cores of an AMD EPYC guest, with one node killed, for 20 s after a warm-up of 58 s. The runs alternated, and no hot or cold read failed.

| | CPU µs per read | Cold p50, ms | Cold p99, ms |
| --- | --- | --- | --- |
| With the vote | 86.0*, 76.4, 90.0* | 135, 131, 139 | 164, 158, 168 |
| Without | 75.2, 79.6*, 71.4 | 127, 128, 125 | 154, 154, 150 |

Other experiments ran on other cores, and for longer during the starred runs. So the medians, which differ by 13%, overstate the gain: like runs differ by 4% and by 10%.

**Wrong guesses.**

- The first version waited until the owner was unresponsive, and the second for 90 ms. No existing test failed on that, but with the second a view still started 179 ms late behind a paused owner, against the documented 0.12 s.
  The gateway's own wait had been forgotten. A hedge now carries it, and the two together end after 100 ms.
- The vote also revealed a paused third candidate, which the rotation then avoided. Without it such a read took 283 ms against a limit of 250. A first reader of one chunk now pings any resolver 60 ms earlier.

**Cost.** Until a silent owner counts as unresponsive, views start up to 0.1 s late; before, they waited for the hedge alone. An owner that resumes after more than 100 ms can name a second resolver, if it handles a new request before the queued proposal.
One that stops after a one-chunk video's first read takes its choice with it. Each costs one more rebuild.

| A separate comparison with release 0.4.0 | That release | Now |
| --- | --- | --- |
| A 100 KB read behind a paused owner | At most 118 ms | 183 to 191 ms |
| Bursts that rebuilt twice, with the owner killed after 8 ms | 0 of 8 | 8 of 8 |
| The slowest read of a burst on an 8 KB video, with the third candidate paused | 149 ms | 398 ms |

The last is the wait of later readers for a paused resolver. The vote avoided it for that one node only: with the vote, a paused first or second candidate also gave 398 ms. On real processes without failures, 40 of 40 bursts rebuilt once, also beside nodes of that release.

**Tests.** Four in `simulation/owner_choice_test.go`. With the vote, the one that counts calls fails, and the other three pass too.
A first reader still leaves a resolver that is suspect. That gave a second rebuild in 1 of 377 interleavings, in which the rotation had named the resumed owner, so the burst's test starts after the owner's period.
