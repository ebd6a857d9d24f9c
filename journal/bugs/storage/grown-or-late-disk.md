# A grown file system stayed full, and a late disk stayed failed

**Symptom.** After `resize2fs` or `xfs_growfs`, a node refused uploads until its restart. A disk that was mounted after the node's start stayed failed for as long.

**Cause.** A volume took its limit from the size of its file system once, when it opened. A missing identity file counted as a permanent failure.

**Fix.** Every measurement of the free space also updates the limit. A volume without an identity file looks for one every 3 s, and then joins like one that was stalled at the start.
That path already reconciles it with the deletions that it has missed.

**The option that lost.** `RequiresMountsFor=` for each disk would order the service after its mounts, but one dead disk would then keep the whole node from starting.

**Cost.** One `stat` per missing disk every 3 s.

**Tests.** `TestGrownFileSystemAcceptsRecords`, `TestDiskThatIsMountedAfterTheStartJoins`.
