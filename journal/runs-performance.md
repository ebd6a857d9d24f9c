# Runs behind the figures of release 0.1.0: one machine

These runs, with their commits and their missed targets, were the manual's performance page. The mix had small videos, with a mean of 8.3 KB,
on a local cluster: `GOMAXPROCS=1`, 1 ms of timer slack, and the relay, batched uploads and huge pages of that release.

With one machine down, 30 nodes serve **13,000 verified reads a second per core** on the standard mix, at a hot p99 of
about 10 ms. That is 1.55 times one SeaweedFS node that serves only hot reads; the goal of twice its rate is not reached.
[Benchmarking](../docs/benchmarking.md) defines the workloads, and [runs-scale](runs-scale.md) has the runs on many machines.

Unless noted, the machine was an otherwise idle 32-core AMD EPYC guest, regions were 80 ms apart, and verification,
authentication and encryption were on. Figures are medians of three alternating runs, with their range. The guest's host
was shared, and changed CPU time per request by up to 20% between runs.

## Standard mix

```sh
coralreel dev up --detach --set heat.half_life=5s --set cache.memory_bytes=48MiB
coralreel bench prepare --cold-videos 60000 --reserve-videos 1500
coralreel bench --pin-cores 0-7 --fault kill --rate 104000 --warm-up 95s
```

| Commit | Cores | Fault | Reads/s | Runs within the limits | Hot p99 | Cold p99 | CPU per read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `32522a5` | 8 | Kill | 104,000 | 3 of 3 | 9.7 ms (9.6–11.4) | 154 ms (154–158) | 60 µs (60–62) |
| `a2f2bd9` | 8 | Kill | 116,000 | 1 of 3 | 13.6 ms (11.1–36.4) | 170 ms in the best run | 62 µs (58–63) |
| `253a443` | 8 | Pause | 100,000 | 2 of 3; the host stalled the third | 10.8, 11.9 ms | 156, 164 ms | 65 µs (64–67) |
| `a2f2bd9` | 4 | Kill | 46,000 and 52,000 | 1 of 6 | 9.3 to 123 ms | 158 ms in the best run | 63 to 83 µs |
| [Baseline](baseline.md) | 8 | Kill | 28,000 | 3 of 3 | 4.9 ms (4.4–6.1) | 110 ms (104–114) | 260 µs (256–267) |

- In the first row 4.4% of reads rebuilt, and there were 713 demotions and 152 promotions per 600,000 reads. In the 20 s around the kill the demotion queue changed by +14%, −3% and +30%.
- The other rows had shorter warm-ups, and most of them fewer than the 579 demotions that the mix requires.
- The first row is **3.7 times the baseline's rate**, at 4.3 times less CPU per read. The baseline's cores were 91% busy, and no higher rate was tried.
- SeaweedFS costs 119 µs per hot read, which bounds it at 8,400 a second per core. On 8 cores it failed at 67,000.
- Fewer cores mean fewer reads per node, and so smaller batches. On 4 cores, 48,000 reads/s held without a fault in 6 of 8 short runs.
- At 73,000 reads/s, 70% of the first row, with the busiest node paused, hot p99 was 7.6 to 10.6 ms in the 10 s after the pause. The target is 20 ms.

## Beside other systems

`go run ./bench --duration 3s --rows ROW`, on 4 cores at about 70% utilization; commit `3c93e94`, and `32522a5` for real size.
Each peer is one node with one copy in the page cache; Coralreel is 33 processes.

| Row | Coralreel | nginx | SeaweedFS | MinIO | Bare sendfile | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Hot small, CPU µs per read | **23.6** (23.4–23.8) | 23.7 (23.5–24.0) | 119 (115–121) | 393 (382–397) | 21.0 (20.5–21.0) | 1.1 times nginx, a fifth of SeaweedFS: met |
| Hot real size, GB per CPU-second | 3.88 (3.85–4.10) | 4.58 (4.17–4.64) | 1.70 (1.60–1.84) | 1.07 (1.04–1.09) | 4.73 (4.68–4.88) | Twice SeaweedFS: met. 90% of sendfile, 1.5 times nginx: missed |
| Cold small, CPU µs per read | 562 (520–577) | | 912 (876–917) | | | A third of SeaweedFS: missed |
| Small upload, CPU µs per stored copy | **89** (87–108) | | 127 (126–204) | 1,044 (917–1,053) | | Below SeaweedFS: met |

In the cold row 97% of Coralreel's reads rebuilt, and about 40% of SeaweedFS's decoded. nginx uses sendfile too, so 1.5 times its rate is above the roofline.

## Other paths

These come from a machine shared with other heavy work, mostly from single runs. The linked pages have the commands.

| Path | Measured | Target |
| --- | --- | --- |
| Cold small, p99 at 1,000 a second | 103 ms | 104 ms; missed under the mix above |
| Cold real size, first 256 KiB | See [real TCP](runs-scale.md#real-size-videos) | 120 ms at p99; met only with the TCP settings |
| Small upload, p99 | 89–91 ms at 100 a second; 107–117 ms at 1,000; 115–121 ms in the mix above | 104 ms; missed under load |
| [Demotion](demotion-cost.md), per CPU-second | 1,179–1,357 small videos, or 49–52 MB | 2,000 or 100 MB: missed |
| Memory with stalled readers and uploads | See [memory](runs-operations.md#memory-with-stalled-readers) | Bounded: met |
| [Viral small video](viral-fan-out.md) | One rebuild per region; p99 2–3 ms | 50 ms |
| 60 MB through 100 nodes of a region | The busiest node sends 5.2 copies | 8 |
| [Cold flood](read-path.md) at three times capacity, before wake-ups were coalesced | Hot p99 35 ms; 84% of capacity served | 50 ms; 80% |
| Cold flood of 15,000 a second on 4 cores | Hot p99 39 ms | 50 ms |
| `coralreel upload` of 2,000 small files | 2.4 s; curl takes 3.9 s | |
| CLI, 60 MB | Upload 0.93 s; download 0.2–0.3 s | |

## Roofline

| Path | Work | Floor | Measured |
| --- | --- | --- | --- |
| Hot small | One receive and one send | 21 µs: the bare server | 23.6 µs |
| Hot real size | sendfile from verified memory | 4.73 GB per CPU-second | 82% of it |
| Cold small | 15 lookups and reads, a decode, three transfers of the bytes, about 5 messages | about 400 µs, estimated | about 580 µs |
| Small upload | 6 writes, with shared fsyncs and messages | Not estimated for batches | 89 µs per copy |

Of the mix's 60 µs, about 24 are the HTTP exchange, 25 the rebuilds, and the rest misses on recent uploads, writes and heat.
Twice SeaweedFS needs about 47 µs at the utilization that holds the limits, and so rebuilds of about 300 µs. Half of a rebuild is its messages.
