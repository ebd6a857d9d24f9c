# What the fixes since 0.5.0 cost

Release 0.5.0 and the fixed tree ran alternately, three times each, on one virtual machine with 32 cores of an AMD EPYC. Each bug's own entry has its other costs.

## Writes of the S3 index

`WRITE_COUNT=32000 RUN_COUNT=1 bench/s3-index.sh bin sqlite 10007`, on 16 cores. The host withheld much of the cores' time in these runs, so compare only within a row.

| Per second | Connections | 0.5.0 | Fixed | Ratio of the medians |
| --- | --- | --- | --- | --- |
| PUTs of 8 bytes | 8,192 | 4,015 to 5,998 | 4,030 to 4,353 | 0.85 |
| The same | 4,096 | 5,073 to 6,393 | 3,472 to 3,781 | 0.63 |
| PUTs of 5 KB | 1,024 | 1,527 to 1,621 | 1,060 to 1,177 | 0.71 |
| Multipart uploads of one part | 1,024 | 491 to 516 | 279 to 297 | 0.56 |
| Deleted keys | 64 | 18,637 to 20,118 | 12,341 to 14,659 | 0.71 |

The median latency of a PUT with 4,096 connections rose from 0.58 to 0.98 s. That fits [a batch that deletes its marker after its upload](s3-index-histories.md), which adds round trips between regions.
[The checksums of rows](s3-index-checksums.md) add CPU time. The two were not measured apart here.

## The standard mix

`WARM_UP=30s DURATION=20s bench/mix.sh bin/coralreel small 40000`, with a node killed. These runs are too short for a steady state.

| | 0.5.0 | Fixed |
| --- | --- | --- |
| Failed requests | 0 | 0 |
| CPU time per read | 73.3, 74.9 and 91.8 µs | 72.3, 73.0 and 76.4 µs |
| Hot p99 | 6.7, 6.7 and 9.0 ms | 6.6, 6.7 and 6.8 ms |
| Upload p99 | 193 to 205 ms | 195 ms |

The host withheld time from the slowest run of 0.5.0. Otherwise the two do not differ.

The peak was not compared. At 112,000 reads a second, a busy host overloaded both: 23 to 34% of the hot reads failed with 0.5.0, and 20 to 31% with the fixes.

A later comparison, at commit `d18a9e13`, includes the verification of former processes across cells, the tombstones in place and the signal of a CPU quota.
It used `WARM_UP=20s DURATION=15s`, with a node killed. No hot read, cold read or upload failed.

| | Nodes and cores | Reads a second | 0.5.0 | Fixed |
| --- | --- | --- | --- | --- |
| Hot p99 | 30 on 8 | 70,000 | 6.8 to 7.6 ms | 6.7 to 6.9 ms |
| Cold p99 | | | 137 ms | 135 to 137 ms |
| Upload p99 | | | 195 to 197 ms | 195 to 197 ms |
| Hot p99 | 96 on 16, in two cells | 30,000 | 9.3 to 9.5 ms | 9.3 to 9.5 ms |
| Cold p99 | | | 152 ms | 152 ms |
| Upload p99 | | | 199 ms | 199 ms |
| CPU time of both runs, with their setup and generators | | | 2,141 to 2,278 s | 2,180 to 2,194 s |

The latencies do not differ. The CPU time is 2% above that of the two quiet runs of 0.5.0; the host withheld time from its third. The nodes' own CPU time per read was not recorded.

The run with 30 nodes was repeated at commit `a2e4e3e1`, which includes the S3 journal's use of the reserve, the client's health checks during uploads, and the median service time of disks. No request failed.

| | 0.5.0 | Fixed |
| --- | --- | --- |
| Hot p99 | 8.2 to 8.8 ms | 8.7 to 9.5 ms |
| Cold p99 | 137 to 141 ms | 139 to 143 ms |
| Upload p99 | 197 to 199 ms | 199 to 205 ms |
| The nodes' CPU time per read | 59.5, 60.9 and 63.0 µs | 62.5, 65.6 and 67.8 µs |

The median CPU time per read is 8% higher, although the ranges overlap, and the host withheld time from five of the six runs. The changes of HAProxy's rules were not measured.

## Real-size views in an overload, and hard disks

These ran side by side on separate cores, at commit `2b8f65f3`. The host withheld much time from the first run of 0.5.0, which is the worst figure in most of its cells.

| | 0.5.0 | Fixed |
| --- | --- | --- |
| `LOADS='100 400' bench/goodput.sh bin/coralreel real 220 --nodes-per-region 4 --set stripe.width=4`: goodput at 220 reads/s | 161, 217 and 220 | 206, 216 and 216 |
| Goodput at 880 reads/s | 141, 161 and 210 | 232, 251 and 276 |
| Recovery after that | 4, 7 and 8 s | 2 s |
| `COLD_VIDEOS=900 DURATION_SECONDS=12 bench/harddisk.sh bin/coralreel 130 200`: rebuilds a second at 200 views/s | 108, 132 and 133 | 127, 135 and 140 |
| p99 of the first 256 KiB there | 131, 150 and 184 ms | 99, 101 and 104 ms |

So refusing large views later cost no goodput, and [reserving the disk's last slot again](restored-tests.md) cost no throughput that these runs show.
At 220 reads/s, one run of each failed reads and did not recover, because that is the peak of the one core.
