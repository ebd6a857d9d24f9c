# A change of volumes made every replica of the node new

**Found by** an independent test of the storage.

**Symptom.** While a capacity disk failed and returned more often than once per two half-lives, its node released no replica, not even from its other disks.

**Cause.** Each change of the volumes rebuilt the table of replicas, and dated every entry to that moment. The policy keeps a new replica for two half-lives.

**Fix.** A reload keeps the entries that the table has. It dates those of a returned volume to the start of the process, like the replicas that a start loads.

**Cost.** An unwatched replica on a returned volume can be released before it is two half-lives old.

**Test.** `TestVolumeChangeMakesNoReplicaNew`.
