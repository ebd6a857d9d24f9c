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
Near saturation on two shared cores, [two runs](overload-fails-hot-reads.md) had a hot p99 of 160 ms against 70 ms; that is unexplained.
