# A restore in place made deleted videos readable

**Found by** an independent test of client histories. The manual had it as an exception.

**Symptom.** A node's changed files were written back from a backup of a few seconds earlier. With the budget spent, it completed the quorum of a region that had missed the deletes, and all 20 deleted videos were served.

**Cause.** A copy is recognized by the birth time of `STATE`, which was rewritten only about every 30 s.

**Fix.** A volume rewrites `STATE` after it commits a tombstone, before the acknowledgement. Concurrent commits share the write.

**Cost.** One write of `STATE` and two fsyncs per commit of tombstones, on that volume.
On nine local nodes that shared one busy disk, 1,500 deletes took 4.8 and 5.8 s with it, and 3.7 and 3.6 s without.

**Test.** `TestCopiedDirectoriesAreDetected`, in its cases with a delete.

## Still open: a block snapshot

A snapshot keeps birth times. Compare two runs, in which east and one node of central start, and reach nobody else:

1. That node and east stopped together. Nothing was deleted, and the other five candidates, a region plus two machines, are destroyed.
2. East stopped, and the node's disks were snapshotted. Six candidates acknowledged a delete. The snapshot was restored, and the other five went silent.

Every disk and every message is the same. The durability promise requires the video in the first run, after a finite wait and without controllers, so it is served in the second.
No protocol for deletes can exclude the second run either: deletes must continue with east down, and every node that could have witnessed this one is silent or restored.
Clocks do not help, because the first run's nodes may stay down equally long. Where a witness is reachable, the disk sequence already exposes the snapshot.
The second run exceeds the budget, since a restored disk counts as lost. A counter outside the disks, such as a TPM's, would tell the runs apart, but a machine's snapshot includes its virtual TPM.
`--replace` supplies the missing fact. The same holds for a restore that leaves the newer `STATE` in place, and for a disk too full to rewrite it.
`TestBlockSnapshotServesNoDeletedVideo` is the expected failure.
