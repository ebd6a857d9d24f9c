# Full disks

## Problem
With demotion paused, replicas overflowed until the capacity disks were full. Afterwards no fragment fitted, so no replica
was ever released. Reproduced on 9 nodes of release 0.1.0 (8 + 32 MiB per node, 600 KB videos): 97 hot videos, none demoted.
With other files filling each node's tmpfs, deletes got 503 as well.

## What was tried
All runs are 9 local nodes at width 3, with `heat.half_life=1s`, each run once on a shared machine.

1. **Admit a replica only if the fragments of all replicas still fit.** A node cannot know its share of future fragments, but its own
   replicas estimate it: a stripe is at most 3.0 bytes per byte, against 6 for replicas. The same cluster then took 61 videos instead of 97,
   and all were cold 3 s after the resume. A fixed fraction of the disk was not built: it is too much on an empty disk, and too little
   where the fast tier is large.
2. **Lend fragments half of the reserve, in order of arrival**, for clusters that are already full. I expected that the coordinators'
   batches would reach all holders in much the same order. Wrong: the holders filled the loan with parts of different stripes.
   0 of 97 and 0 of 51 videos were demoted in 90 s. Nine nodes on one 1.5 GB tmpfs stuck too, at 6 of 48, although they obeyed rule 1:
   each leaves space for its own fragments only.
3. **Grant the last half of the reserve to the smallest waiting video.** Every holder sees the same retries, so they agree without messages.
   One stripe completes per retry, and its release makes space for more.

| Cluster, filled until uploads were refused | Option 2 | Option 3 |
| --- | --- | --- |
| By 0.1.0; 8 + 32 MiB; 600 KB videos | 0 of 97 after 91 s | 9 of 97 after 90 s, and 86 some seconds later |
| By 0.1.0; 2 + 16 MiB; 600 KB videos | not run | all 42 in 40 s |
| By 0.1.0; 64 + 256 MiB; 2 to 15 MB videos | 0 of 51 after 91 s | all 52 in 87 s |
| By the new code; one 1.5 GB tmpfs; 2 to 5 MB videos | 6 of 48 after 90 s | all 49 in 13 s |

Options 2 and 3 both ran with the return of overflowed replicas to the fast disks, so its own gain was not measured. Without it, the
release of a replica on a fast disk frees nothing where the fragments go.

Not built: dropping the fragments of incomplete stripes, because a holder cannot know whether its fragment is evidence for a release;
and exceeding the configured limit, which does not help on a full file system.

## Other files and quotas
A reserve binds only the store. So each volume keeps a preallocated ballast, which the first `ENOSPC` unlinks. Its size follows the stored bytes,
because a fixed size would dominate the storage ratio of a small library. Creating it again is also the test of whether a quota has space.
On tmpfs mounts filled to the last byte, and to the last inode, all nodes were killed and restarted, served every video, deleted four, and
accepted uploads 5 s after the other files were removed.

Pebble cannot continue after a failed write of its `MANIFEST`. A probe of 64 KiB before each checkpoint narrows that window, but does not close it.
