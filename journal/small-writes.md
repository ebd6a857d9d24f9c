# Small writes

Release 0.1.0 had the zeros ahead of the log and the batches below. Both have since been removed: see [one-data-path](one-data-path.md) and
[upload-quorum](upload-quorum.md).

## Problem

A small upload cost 415 to 868 µs of CPU per stored copy, against 161 for SeaweedFS, and its p99 was 109 to 127 ms against a
target of 104. Each upload was six calls and six fsyncs of its own, in processes that woke up for it.

All figures are from 30 nodes on 4 cores of an AMD EPYC guest that was **shared with other heavy work**, at load averages
from 25 to 3,500. The same run varied by 30%. They are single runs unless a range is given.

## Roofline

On cold caches one commit cost about 400 µs: 195 in `fdatasync`, 56 in the write, 30 in `statfs` and 21 in `stat`. A call costs
about 90 µs. So no tuning of a lone commit reaches 161 µs; uploads have to share commits and calls.

## One commit

| Change | Alone | Kept |
| --- | --- | --- |
| Write zeros ahead of the log's end, so that a commit allocates no block | In a loop of 8.4 kB commits, 106–163 to 66–86 µs. With 5 ms between commits, 542–712 to 551–643 µs; of 70 kB, 747–768 to 636–712 | yes |
| Reuse a `statfs` for 1 s while 8 GiB are available | Removes the 30 µs | yes |
| The leader yields once before it takes the queue | At 2,500 uploads/s, 16,266 to 14,234 and 14,570 fsyncs. The CPU gain was within the noise | yes |

The loop promised 40%, and was misleading: commits within one clock tick leave the modification time alone. In the cluster,
this ext4 without a journal still writes the inode in every `fdatasync`, and the gain is about 10%. A journaled file system was not measured.
The first padding was 256 KiB for commits of up to 64 KiB, which excluded most batches of uploads. The `stat` after each
fsync stays, because it is what notices a deleted segment.

## Batches

A shared draw of the group alone had been [tried and dropped](real-size.md), because it put a whole burst in one group and left the
calls as they were. Now a gateway shares at most 16 draws per window, and sends each video to one collector in its region,
which makes the five other calls once for all.

`coralreel bench --workload uploads --pin-cores 12-15 --rate RATE`, CPU µs per upload and p99:

| | 100/s | 1,000/s | 2,000 to 3,000/s |
| --- | --- | --- | --- |
| Before | 7,416; 97 ms | 3,080 to 3,790; 128 to 299 ms | saturates at 2,330/s |
| Always batched, window of 8 ms (`bad24e3`) | 5,170; 96 ms | 2,162; 100 ms | 1,281 to 1,395 |
| Batched from 16 uploads/s per gateway, 14 ms | 6,040 to 6,500; 89 to 91 ms | 1,615 to 1,909; 107 to 117 ms | 929 to 1,410; saturates at 5,960/s |

The first column is mostly the idle cluster's cost. At 8 ms the cost fitted 630 µs per upload plus 1.5 cores for the batches, hence the longer
window. A rare upload has nobody to share with, so it now skips the collector, and also the former 8 ms tick.

`go run ./bench --rows upload --server-cores 12-15`, CPU µs per stored copy at about 70% utilization, three runs each:

| | Coralreel | SeaweedFS, alternating with it |
| --- | --- | --- |
| Before (`3bb4292`) | 606 (585–708) | |
| Window of 14 ms | **208** (207–212) | 204 (202–217) |
| Window of 16 ms and a lag of 2 ms; not kept | 229 (203–256) | 187 (179–242) |

**That equals SeaweedFS and does not beat it.** With the 8 ms window, the store was 27% of the profile, the HTTP request 23%, the scheduler
and its monitor thread 12%, and calls most of the rest. Under load the fsyncs were a quarter more than the 18 per window that
one batch per region needs, presumably from uploads that reach their collector late.

## Costs

- While uploads are batched they wait up to 15 ms, and p99 misses 104 ms.
- With one node paused at 800 uploads/s, no upload failed, but p99.9 was 1.2 s instead of 0.6 s. The likely cause is that only the
  collector has learned of the silent peer, so the gateway's next round waits for it again.
- Two of about 50 runs failed 72% and 89% of their uploads, both while the machine's load average was above 800. Neither could be
  reproduced. After stopping the network for 3 s, or all nodes for 8 s, the old and the new code recovered alike.

## The batches were removed

The collector served only videos of less than 256 KiB, from 16 uploads a second per gateway. The standard mix has 1,400 uploads
per 600,000 reads, so a gateway reaches that rate at 6,900 reads a second. The collector cost two steps on the wire, a second entry into the
gateway's code, and groups drawn from the wall clock. Its last commit is `28bda27`.

That commit against the next, which also [acknowledges at the quorum](upload-quorum.md): 30 nodes on 4 cores, small videos on tmpfs,
three alternating runs. The machine was shared, at load averages of 55 to 97, so the latencies say nothing and the mix missed its limits on both sides.

| CPU µs | With the collector | Without |
| --- | --- | --- |
| Per read of the mix, 12,000 reads/s for 15 s | 251, 230, 267 | 245, 240, 239 |
| Per upload, 1,000 uploads/s for 6 s | 2,335, 1,978, 2,166 | 2,905, 3,033, 3,001 |

The mix does not suffer, because at that rate it never batched. A load of only kilobyte uploads costs 39% more, and would cost more
still on disks, where the batches shared fsyncs. By extrapolation, a mix fast enough to batch pays 835 µs for one request in 430, or 2 µs per read.
A gateway of release 0.1.0 that sends a batch gets an error, and repeats each video by itself: 3,000 uploads through a half-upgraded cluster all succeeded.
