# Runs behind the figures: one machine

A 32-core AMD EPYC guest ran nothing else. [Performance](../docs/performance.md#method) has the commands. Runs alternated with release 0.2.0, under one generator.
The small mix ran on ebb354f, the other systems beside c98ea91, and the rest on c005762. The real-size misses and cold reads ran on other cores during the real-size mixes.

| Measure | 0.2.0 | Now | Target |
| --- | --- | --- | --- |
| Small mix, µs per read | 71.8, 74.0 and 76.3 at 104,000 reads/s, with 17,000 to 56,000 failed hot reads | 61.3 at 112,000; 58.1 at 104,000; 67.1 at 96,000 | 55: **missed** |
| Its peak, over SeaweedFS's 55,100 reads/s (58,300 failed) | | At best 1.89 times, in one run whose demotion queue grew | 2 times: **missed**. Nor is it shown to exceed the 104,000 of release 0.1.0 |
| 124,800 reads/s for 60 s | | Hot p99 13 to 20 ms for 40 s; then 64,633 hot reads failed; 10 ms in the first window afterwards | No failure: **missed** |
| Small mix on [48 machines](runs-machines.md), µs | 139, 140 | 114 | 100: **missed** |
| Real-size mix, GB per CPU-second; ms per read | 0.98, 0.81, 0.88; 6.7, 6.9, 5.8 | 1.7, 1.6, 1.5; 3.7, 3.8, 4.1 | 1.6 times: met with 1.8, in runs that were not steady on either side |
| Its bytes allocated per byte served | 0.50, 0.87, 0.73 | 0.008, 0.010, 0.012 | 0.05: met |
| Real-size miss, MB per CPU-second | 250, 247, 256 | 356, 337, 398 | 1.8 times: **missed** with 1.4. Routing by video gives 3.7 |
| Real-size cold read; on 48 machines | 166, 162, 182; 86 | 203, 217, 215; 111 | 2 times: **missed** with 1.3 |
| [Upload and demotion](write-cost.md), ms: real size; small | 319 to 359; 3.9 to 4.0 | 249 to 274; 3.4 to 3.7 | Half: **missed** |
| Idle node, side by side, one run | 0.46% of a core | 0.09% | Half: met |

## Causes

- **The small mix fails in a burst, and not on average.** At 96,000 and 112,000 reads/s the cores were 81 and 86% busy, and hot reads missed their limit only in the window from 30 s,
  about two minutes after the nodes had started. One trace on another guest shows no compaction until 122 s after the start, and then 2 CPU-seconds of it within 8 s, unpaced.
  That it causes the miss is not proved. Erasure, checkpoints and heat snapshots also recur each minute on nodes that started together.
- **Shedding frees only the cold reads' share** of the CPU time, so it cannot absorb such a burst during an overload.
- **Misses and cold reads** are now mostly system calls, wake-ups, encryption and digests. On 48 machines these took 31, 17, 11 and 6% of a real-size cold read.

## Other systems

| Range of three runs | Coralreel | Bare sendfile | nginx | SeaweedFS | MinIO |
| --- | --- | --- | --- | --- | --- |
| Small hot read, µs, while the host was overloaded | 30.4 to 41.6 | 22.5 to 23.4 | 26.6 to 26.9 | 143 to 144 | 501 to 512 |
| The same, repeated | 26.4 to 27.8 | | 24.5 to 25.8 | | |
| Real-size hot read, GB per CPU-second | 6.93 to 7.66 | 4.02 to 4.36 | 4.08 to 4.21 | 1.85 to 1.90 | 1.08 to 1.17 |
| The same over TLS | 1.14 to 1.32 | | 0.63 to 0.72 | 0.54 to 0.66 | 0.60 to 0.61 |
| Small cold read, µs | 595 to 648 | | | 153 to 171; degraded 860 to 978 | |
| Small upload, µs | 2,204 to 2,333 | | | 135 to 138 | 1,221 to 1,426 |

In the first series the guest waited 435 s for the host's cores. Coralreel saturated and failed 20 and 10% of the reads of two runs, and bare sendfile 2% of one.
The real-size mix was not run on the other systems.
