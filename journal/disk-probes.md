# Finding faulty disks without false alarms

## Problem

The status called a disk slow if the median of its last nine reads or fsyncs was over 20 ms and four times that of its class.
On healthy clusters that happened in 7 of 26 samples under uploads. Most reads were page cache hits, so a node with an empty cache
looked slow. An idle node read nothing, so it noticed no dead disk. A failed disk was left out of the list altogether.

## Options

| Option | Result |
| --- | --- |
| Sample only the reads that miss the page cache | Not built. Their sizes run from 4 KiB to 1 MB, their number depends on the cache, and an idle disk still has none |
| Keep the fsync medians in the finding | Dropped. One upload's fsync covers megabytes and a tombstone's a hundred bytes. The field stays in the status |
| Probe the `IDENTITY` file | Used only to confirm a dead disk. A drive would answer the same sector from its own cache |
| **Probe a random page of a segment with `O_DIRECT`, every 2 s** | Chosen. Every disk gets the same request. `SEEK_DATA` skips holes, which need no device |

A disk's latency is the fastest of its last four probes, so a fault must last 6 s, and is named within 8 s plus its own delay.
The interval later became 4 s, with a slow probe repeated after 1.5 s, to save idle CPU.
A median would have reacted to a pause of the process or to one burst of writes.

## On real file systems

Nine nodes, four of which had a capacity volume on a loop device: two with ext4 (200 MB) and two with XFS (320 MB).

| Check | ext4 | XFS |
| --- | --- | --- |
| Device reads in 10 idle seconds | 5 | 5 |
| Another file fills the disk | Named as `full` | The same |
| Deleted videos found in its segments, before the delete and 5 s after it, while full | 14, 0 | 14, 0 |
| Blocks allocated to the segments then, against the store's own count of 2.2 MB | 2.18 MB | 2.22 MB |
| The device shrinks to nothing under an idle node | Named within 3.0 s | The same |

On a full btrfs nothing was ever erased, because a copy-on-write file system needs free space to punch a hole. It would not overwrite the
partial blocks in place either. So formatting refuses it, and the other copy-on-write and network file systems with it, of which none was tried.
A list of allowed types would also have refused the overlay and shared file systems of containers. Local clusters are exempt.

## Other false alarms

On 15 nodes that shared overloaded cores, 4 of 56 statuses had a finding during a bulk upload, its demotion and the small mix:
two counted degraded videos, one of them with a video at risk, and two named slow nodes.

- More rounds of summaries would hide more real gaps, because a gap under constant uploads is recognized by being identical in every round.
  So a group that is degraded without a visible cause gets a new assessment after 750 ms, at most twice. That is what an operator who asks again would see.
- Two late answers made a peer slow for 10 s. The status now needs three consecutive samples, 5 s apart.
- "No quorum (3 of 3 answer)" was the first election. It is no finding in a controller's first 8 s, if a majority answers.

## Result

Two clusters of 15 nodes at width 4 shared one virtual disk and overloaded cores. One ran the small mix at 1,000 reads/s, and the other the real-size mix at 8,
for 30 minutes. None of about 735 statuses of each had a finding. Higher rates were not sampled.

Four statuses during the two simultaneous bulk loads before that counted degraded videos, and three of them showed repair at work, so holders had probably been skipped.
Two also counted videos at risk, which was probably the known overestimate: digests do not show that different holders lack different videos. That remains.
