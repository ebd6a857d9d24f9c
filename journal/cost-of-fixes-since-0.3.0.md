# What the fixes cost the standard mix

`bench/mix.sh`, with 20 s of warm-up and 20 s of measurement, alternating three times between 0.3.0 and the fixed code on a 32-core guest with nothing else running.
The runs are too short for a steady state, and below the peak, which was not measured again. They precede the last few fixes.

| | 0.3.0 | Fixed |
| --- | --- | --- |
| Real size, 600 reads/s (23c84ba): GB per CPU-second | 1.6, 1.8, 1.3 | 1.4, 1.6, 1.7 |
| Hot p99, ms | 13.2, 12.0, 12.5 | 12.5, 12.3, 12.7 |
| Cold p99, ms | 18.2, 18.2, 19.7 | 18.9, 20.5, 17.4 |
| Small, 72,000 reads/s (853fbac): CPU µs per read | 100.5, 65.3, 346.4 | 65.6, 76.6, 59.3 |
| Hot p99, ms | failed, 9.5, failed | 8.7, 10.9, 7.9 |

The host starved the guest in the first and third small run of 0.3.0, so only its second is comparable. Neither size shows a cost beyond the noise.
Near saturation on two shared cores, [two runs](bugs/reads/overload-fails-hot-reads.md) had a hot p99 of 160 ms against 70 ms; that is unexplained.

The same method at 4c409d2, after the fixes that add [a vote on the resolver](bugs/reads/second-resolver.md) and [a round trip to small uploads](bugs/uploads/refused-upload-stayed-published.md):

| Small, 48,000 reads/s | 0.3.0 | Fixed |
| --- | --- | --- |
| Seconds that the guest's cores waited for the host | 2, 1, 2 | 1,377, 1, 70 |
| CPU µs per read | 69.1, 68.3, 73.9 | 128.7, 66.2, 86.6 |
| Hot p99, ms | 6.6, 7.4, 6.8 | failed, 6.8, 8.1 |
| Cold p99, ms | 145, 145, 148 | failed, 148, 150 |
| Upload p50, ms | 95, 95, 95 | failed, 182, 182 |

Only the second run of the fixed code had an idle host. Its one clear cost is the second round trip of an upload under 256 KiB.

| Real size, 600 reads/s (c965103) | 0.3.0 | Fixed |
| --- | --- | --- |
| Seconds that the guest's cores waited for the host | 3, 1, 406 | 0, 341, 91 |
| GB per CPU-second | 1.4, 1.8, 1.3 | 1.5, 1.1, 1.3 |
| Hot p99, ms | 12.7, 11.8, 14.3 | 12.4, 17.9, 13.6 |
| Cold p99, ms | 21.5, 15.0, 24.1 | 19.5, 36.9, 19.5 |

The median CPU time per read is 1.02 times that of 0.3.0, which is within the noise.

| Small, 48,000 reads/s (609ef5b) | 0.3.0 | Fixed |
| --- | --- | --- |
| CPU µs per read | 75.8, 73.3, 66.3 | 86.5, 84.5, 76.6 |
| Hot p99, ms | 7.4, 7.5, 6.5 | 7.1, 7.6, 6.6 |
| Cold p99, ms | 148, 148, 145 | 152, 156, 152 |
| CPU seconds of the whole run | 680, 633, 606 | 949, 944, 886 |

A small read now costs 1.15 times as much, probably because small videos vote on their resolver too. Most of the whole run's increase lies outside the reads:
it first uploads and demotes 60,000 videos, and each `demote` now [reserves a version](bugs/tiering/pin-versions.md). Neither cause was profiled.
An independent review on a busy machine saw a bulk `promote` take twice as long, and 5.7 times for the node's own region, but no slower `demote`.

| Small, 48,000 reads/s (01225c9, with [tombstone lookups](bugs/deletion/holders-served-deletions-of-gap.md)) | 0.3.0 | Fixed |
| --- | --- | --- |
| CPU µs per read | 70.0, 71.5, 69.2 | 81.7, 81.6, 78.6 |
| Hot p99, ms | 6.8, 6.7, 6.7 | 6.8, 6.7, 6.6 |
| Cold p99, ms | 148, 148, 145 | 152, 152, 150 |

## 900 local nodes

`dev up --nodes-per-region 300` and 20 s of the small mix at 1,000 reads/s, on all 32 cores, after the fixes that make each node confirm its deletions and sample a neighbor's log every second.

| | 0.3.0 | eefdfe8 |
| --- | --- | --- |
| Ready after, s | 39, 25, 25 | 26, 25, 25 |
| Busy cores, 5 to 15 s later | 1.4, 1.3, 1.3 | 2.5, 2.4, 2.3 |
| TCP segments a second, then | 6,200, 7,200, 6,800 | 15,400, 15,800, 15,400 |
| Hot p99, ms | 22, 17, 15 | 39, 36, 42 |
| Cold p99, ms | 135, 131, 130 | 158, 152, 168 |
| Runs that held every limit | 3 | 2 |

No read failed. So an idle node costs almost twice as much, and where 28 nodes share each core, hot p99 doubles.
