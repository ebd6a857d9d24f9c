# Baseline

**`ac1ad8d`** is the first commit at which upload, play, demotion, promotion, `status`, `bench` and `demo` all work on a
cluster of 30 processes. Later work is measured against it.

Measured on 4 cores of an otherwise idle 32-core guest, three runs each:

| Workload | Rate per second | CPU | p99 |
| --- | --- | --- | --- |
| Standard mix, busiest node killed | 10,000 | 392, 391, 379 µs per read | hot 18.7, 18.7, 10.2 ms; cold 182, 199, 143 ms |
| The same | 14,000 | 278, 280, 277 µs | hot 21.0, 21.8, 18.7 ms; cold 203, 215, 225 ms |
| Cold reads | 2,500 | 1,572, 1,567, 1,553 µs | 258, 221, 655 ms |
| Small uploads | 1,400 | 2,805, 2,802, 2,749 µs per upload | 487, 266, 496 ms |

The mix used the commands of [the release's runs](runs-performance.md), with the newer commit's load generator. It held the limits
in two of three runs at 10,000, and in none at 14,000: about 2,500 reads a second per core. In an earlier set of three with a
half-life of 15 s, the highest rates that held were none, 10,000 and 14,000.
