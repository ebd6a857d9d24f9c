# Commit markers and drops take the space of deletes

**Found** by a package test, during the search for [another cause](new-volume-lacked-ballast.md) of refused deletes. It was not shown on processes.

**Cause.** The released ballast is free space to every writer of small records. On a nearly empty volume it is one page: 60 commit markers, or the drops and erasures of 10 videos, left no space for a tombstone.
The ballast grows with the volume's records, and matters only after other files have taken the reserve.

**Not fixed at first.** Refusing those records on such a disk would keep a full node from releasing replicas, which is how it regains space.
Refusing only the markers of videos without a local replica was tried, and discarded. It passed the test below, but 83 markers of local replicas took the space just the same, and two thirds of a node's markers are of that kind.

**Test.** `TestCommitMarkersLeaveBallastToDeletes` was an expected failure. It passes since commit `3d299a5c`, which leaves a full disk's last space to tombstones.
