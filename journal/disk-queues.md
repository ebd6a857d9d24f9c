# Queueing each disk's requests in the node

All disks here are [modelled](../bench/README.md#modelled-hard-disks): 8 ms per seek and 200 MB/s. No figure comes from a real hard disk.

## Problem
Every published figure was of tmpfs. An analysis of 0.4.0 on 30 modelled disks found 17 seeks and 180 ms of disk time per cold view, and a p99 of 147 to 199 ms for its first 256 KiB at 95 views/s.
At 130 views/s that was 850 ms or more, and up to 7.5% of the views failed. The sizing guide's four disks per machine need 142 with a region down.

The roofline is 15 seeks and 8.3 MB, or 162 ms, so 30 disks serve at most 185 views/s. Saving seeks could gain only a tenth. But a start needs just 9 of the 15 reads, and background work none of them, so the order matters more.

## Options
| Option | Verdict |
| --- | --- |
| `ioprio_set` with the kernel's `mq-deadline` | Not built. A priority belongs to a thread, which goroutines share. It needs a setting on each disk, and tells the node nothing about its backlog |
| A fixed depth for disks that sysfs calls rotational | Not built. Virtual disks misreport that, and a depth of 2 would idle most of an array |
| A measured depth: 1.5 times the latency on an idle device, over the busy time per read | Chosen. It is 2 for one actuator, and grows for as long as that raises the throughput |
| Holders refuse reads | Not built. With several disks per node their queues are independent, so most refused views would already have cost the other holders a seek |
| Resolvers refuse views by the holders' reports | Chosen. A refusal costs no disk time |

## What went wrong
- **`RWF_NOWAIT` is no test for a cached page.** A miss submits its read, past the queue and without the window. The store asks `mincore` first, on slow disks and before a read-ahead.
- **The first estimator failed on parallel devices.** In the unit test, a volume with 100 ms of latency and 32 channels stayed at a depth of 2, and so at 6% of its throughput, because a saturated device gives no idle sample.
  An array's depth ran to its 64 callers, because its reads end in bursts. The queue now drains the device after 16 rounds without such a sample, and averages over two rounds.
- **The resolver's window hid the backlog.** It shrank as the disks queued, so the work waited in the resolver, and the starts with it. At 200 views/s, p99 was 1,950 ms and a refusal took 2 s.
  Leaving the disk wait out of the window's latency gave 655 ms.
- **The median backlog was the wrong signal.** Remote reads always went to a region's first six slots. Single disks had waits of over 3 s while the mean disk was 68% busy, and a report that decayed in real time had expired before the next view.
  Choosing the least busy six, a decay four times as slow, and admission by the busiest holder that a view needs gave 203 ms together.
- **Demotion waited behind repair,** which keeps up to 16 reads at each disk, and some holders counted as stalled. Repair's reads got a class of their own.
- **A volume stayed failed after a stall.** The queue checks for a stall before each read, also in a replay, and a disk's blocked operations end in any order. That error is now transient.
- **Two runs of three and four clusters side by side on an idle machine hung, and returned nothing.** Memory was suspected, because the library had six replicas until all of it was uploaded.
  Uploading it in parts did not help, and the cause is unknown. So the [published figures](../docs/storage.md#on-modelled-hard-disks) are of a shared machine, and did not alternate with the earlier build.

The three figures at 200 views/s are single runs on a machine with a load above 100, where the generator itself lagged by 24 to 135 ms. They show the direction only.
The classes, the reserved slot, the larger window and the shared flushes were not timed one by one. The model cannot show any gain from offset order.

## Simulated: the thresholds
The deterministic simulation has no such noise. These runs have 30 nodes of width 9, videos of 2 MiB, 11.5 ms per fragment and so a capacity of 174 views/s, for 8 s each. Cells are the admitted views per second and their p99.

| Refusals rise over a backlog of | 130 offered | 170 | 220 | 350 |
| --- | --- | --- | --- | --- |
| 150 to 270 ms | 130, 59 ms | 159, 109 ms | 170, 139 ms | 177, 210 ms |
| **120 to 220 ms** | 130, 59 ms | 161, 88 ms | 170, 124 ms | 177, 156 ms |

Kilobyte videos, at 8.1 ms per fragment and a capacity of 247, do worse:

| | 150 offered | 400 | 1,500 |
| --- | --- | --- | --- |
| A holder reads a batch in turn | 150, 200 ms | 221, 1,423 ms | 73, 3,867 ms |
| **It queues the rest after 5 ms** | 150, 189 ms | 215, 1,027 ms | 81, 3,455 ms |
| The same, and the window counts the disk wait | 150, 189 ms | 253, 2,147 ms | 84, 3,501 ms |

So at six times the capacity their goodput falls to a third. The likely cause is that their resolver rotates, and each new one admits a whole period's reads before its first report. A trace [confirmed that](bugs/reads/rotating-resolver-missed-disk-backlog.md).

## Flash and tmpfs
CPU time of `ReadRange` in µs, before and after the commit that added the queue, in five alternating runs on a busy machine. A view is three ranges of a 560 KB fragment.

| | Before | After |
| --- | --- | --- |
| tmpfs, 550 bytes | 1.11 to 1.75 | 1.28 to 1.72 |
| tmpfs, a view | 151 to 262 | 237 to 279 |
| ext4 on a virtual disk, 550 bytes, cached | 1.44 to 1.79 | 1.25 to 1.81 |
| The same, a cached view | 92 to 121 | 80 to 95 |
| The same, an uncached view | 455 to 524 | 475 to 508 |

All ranges overlap. On tmpfs the path gains two atomic loads and no system call. A cached view on ext4 no longer calls `fadvise`.

## Not done
- The scrubber reads in the order of IDs, so each record costs a seek. In the order of the log it would take about a fifth of that time, by calculation.
- The index, erasure, the probes, and the metadata of a segment that is opened for the first time bypass the queue. The benchmark's library is too small to show the first and the last.
- A read that its resolver has abandoned still takes its turn.
