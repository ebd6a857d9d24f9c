# Runs behind the figures of release 0.5.0

The manual gave these runs until release 0.7.0. [Performance](../docs/performance.md#method) describes the machine and the commands.

## The standard mix

All nodes share 8 cores, and the busiest one is killed. Each row is a series of three runs of 60 s, each after 62 s of warm-up.

| Small videos, reads/s | CPU per read | Hot p99 | Cold p99 | Runs that were steady, and held every limit |
| --- | --- | --- | --- | --- |
| 128,000 | 50 to 57 µs | 11 and 14 ms; 201 ms in one run | 148 and 170 ms; 8.6% failed in that run | 2 |
| 120,000 | 50 to 58 µs | 10 to 17 ms | 139 to 199 ms | 2 |
| **112,000** | **51 to 53 µs** | 9.5 to 10.4 ms | 137 to 141 ms | **3** |
| 88,000, release 0.4.0 | 73 to 79 µs | 10.2 to 15.4 ms | 166 to 199 ms | 2 |

A rate counts only if it holds in three runs of three, so **the established peak is 14,000 reads/s per core**.
SeaweedFS held 7,000 hot reads/s per core, and failed at 7,400, in one search in the series of the first row.

At 120,000 reads/s no request failed, the cores were 75 to 86% busy, and hot p50 was 3.7 to 5.4 ms. One run, on a busy host, missed the limit of 200 ms with a cold p99 of 203 ms in one region.
The run that failed at 128,000 reads/s did so in its first 20 s, and then recovered. The kernel takes [about half of the CPU time](small-mix-peak.md).
An idle node answers a hit in 0.5 to 0.6 ms at p50, as 0.4.0 does, by a Python client on loopback.

## Overload

Clients that retry sent a load for 20 s, directly to twelve nodes of width 4 that shared one core, and then at most 80% of the peak.
Each row is three runs of `bench/goodput.sh`, unless it says otherwise. Seven such clusters ran side by side on an otherwise idle AMD EPYC with 32 cores. Neither peak was searched: it is the highest rate tried at which 99% of hot reads were in time.

![Goodput against offered load](../docs/images/goodput.svg)

| Videos | Offered reads/s | Goodput | Share of the peak | Reads hold their limits again after |
| --- | --- | --- | --- | --- |
| Small | 7,150 | 7,146 to 7,170 | 50% | 0 s |
| | 14,300, the peak | 13,693 to 14,294 | 96 to 100% | 0 s once; twice not within 10 s |
| | 28,600 | 9,607 to 10,248 | 67 to 72% | Not within 10 s. Hot p99 was 96 ms to 2.2 s in the next 10 s |
| | 42,900 | 6,722 to 10,687 | 47 to 75% | Not within 10 s |
| | 57,200 | 6,769 to 8,506 | 47 to 59% | Not within 10 s. Hot p99 was 71 ms to 2.1 s in the next 10 s |
| Real size | 220, the peak | 206 to 216 | 94 to 98% | 0 s twice; once not within 10 s |
| | 880 | 232 to 276 | 105 to 125% | 2 s |

Small videos are limited by the cost of a response: a refusal costs nearly as much as a hit, and [most of the served reads are then retries](goodput.md#the-ceiling), which are already late.
The real-size rows are of [a build of 0.6.0](cost-of-fixes-since-0.5.0.md#real-size-views-in-an-overload-and-hard-disks), on one cluster, beside another benchmark on other cores.

| Other case | Result | Runs |
| --- | --- | --- |
| Small videos at 17,160 reads/s, or 1.2 times the peak, with the busiest node killed | No hot read failed. Goodput 17,027 to 17,142 | 3 |
| All small reads enter at one node with its own core, at 32,000 reads/s | Goodput 30,662 and 31,841. In a third run the generator lagged by 2.6 s, and it was 1,421 | 3 |
| Real size at 240 reads/s, with the busiest node killed | No read failed. The worst window's hot p99 was 53 ms | 1, busy machine |
| 40 real-size uploads beside 200 hot reads/s, with nine nodes on two cores | Hot p99 18 to 50 ms | 3, busy machine |
| 1,000 new TLS connections a second to one core, with an RSA key of 3,072 bits | Hot p99 13 ms on the existing connections | 1, busy machine |

Admission took 0.5% of a node's CPU samples in the small mix.

## Beside other systems

Each figure is the median of three runs, with their range in parentheses. Release 0.4.0 ran through `--baseline`. [Another entry](real-size-reads.md#beside-040-and-other-systems) has the single runs.

| GB per CPU-second, real size | Coralreel | Coralreel 0.4.0 | nginx 1.22 | SeaweedFS 4.18 | MinIO 2025-01-20 |
| --- | --- | --- | --- | --- | --- |
| Hot read | 4.1 (2.6 to 5.5) | 4.9 (4.3 to 5.5) | 2.7 (2.3 to 3.0) | 1.4 (1.1 to 1.5) | 0.92 (0.81 to 0.95) |
| Hot read over TLS | 1.26 (1.15 to 1.36) | 1.36 (1.29 to 1.37) | 0.64 (0.63 to 0.66) | 0.66 (0.58 to 0.69) | 0.55 (0.51 to 0.56) |
| Standard mix | 0.87 (0.54 to 1.05) | 0.95 (0.86 to 1.07) | | 1.29 (1.10 to 1.39) | |
| The mix, routed by video | 1.73 (1.19 to 2.13) | | | | |
| The mix over TLS | 0.55 (0.49 to 0.61) | 0.52 (0.51 to 0.67) | | 0.52 (0.52 to 0.53) | |
| Cold read, cache off | 0.21 (0.21 to 0.24) | 0.18 (0.18 to 0.24) | | 0.19 (0.17 to 0.27); 0.06 with 4 shards lost | |

| CPU µs per request, small | Coralreel | Coralreel 0.4.0 | nginx | SeaweedFS | MinIO |
| --- | --- | --- | --- | --- | --- |
| Hot read | 54 (50 to 54) | 66 (56 to 68) | 29 (29 to 30) | 181 (174 to 185) | 473 (456 to 520) |
| Cold read, cache off | 643 (533 to 669) | 1,112 (1,077 to 1,135) | | 164 (159 to 176); 1,032 with 4 shards lost | |
| Upload with fsync | 4,190 (4,043 to 4,258) | 4,752 (4,601 to 5,164) | | 219 (158 to 257) | 1,445 (1,360 to 1,452) |

| p50; p99 in ms, to the first 256 KiB | Coralreel | Coralreel 0.4.0 | nginx | SeaweedFS | MinIO |
| --- | --- | --- | --- | --- | --- |
| Real-size hot read | 4.5; 129 | 3.8; 125 | 17; 340 | 4.1; 33 | 7.1; 56 |
| The same over TLS | 1.8; 24 | 1.8; 27 | 23; 135 | 4.8; 34 | 3.1; 53 |
| Hot read in the real-size mix | 1.4; 19 | 1.7; 143 | | 3.8; 37 | |
| Real-size cold read | 2.7; 12 | 3.3; 16 | | 14; 352 | |
| Small hot read | 3.6; 27 | 4.3; 99 | 2.4; 260 | 2.1; 50 | 7.2; 65 |
| Small cold read | 115; 307 | 113; 154 | | 0.6; 20 | |
| Small upload | 174; 246 | 172; 190 | | Saturated | 3.8; 14 |

- Each other system is one node with one copy, and has no failure. Coralreel is 30 nodes, writes six copies in three regions, rebuilt over 90% of its cold reads, and loses its busiest node in each mix.
- Some runs overloaded their system. Coralreel failed about 15% of the reads in its first run of real-size hot reads. In the first run of each unrouted mix, which starts with empty caches, it failed 14%, and 8% over TLS. Release 0.4.0 was late in those runs, but failed only two reads; [the cause was not found](real-size-reads.md#beside-040-and-other-systems). SeaweedFS failed uploads in two runs.
- The machine's TCP default is BBR. Coralreel replaces it for nearby clients and the others do not, which explains part of its lead over nginx at real size.

In two runs of `BenchmarkUploadAndDemotion` on busy machines, a real-size upload and its demotion took 302 to 334 ms of CPU time on all nodes.

## Modelled hard disks

These belong to [the manual's table](../docs/storage.md#on-modelled-hard-disks).

The runs with background work had 800 videos, 1.8 uploads a second to demote, a wiped node, and `scrub.interval=103s`, which is the pace of a full 6 TB disk.
The scrubber kept that pace, the demotion queue fell from 84 videos after the first run to 28 after the third, and repair restored 20 to 23 records a second.

Without background work and below saturation, a rebuild takes 14.9 to 15.3 seeks, and 165 to 172 ms of disk time. The generator lagged by 2 to 7 ms at p99, and by 11 and 13 ms in two of the runs at 200.

## The S3 gateway

These belong to [the manual's tables](../docs/s3.md#performance).

The GETs of 200 videos vary widely. In five consecutive rounds on one cluster (`ROUND_COUNT=5`), on a machine whose other cores were busy,
they reached 0.96 to 1.74 times MinIO's bytes per CPU-second, and 4.7 to 5.4 times with redirects.
In the PUTs of 1 GiB, the slowest uploads of both systems were those of the machine's first run.
