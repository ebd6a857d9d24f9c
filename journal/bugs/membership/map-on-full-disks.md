# Full disks kept a node from following the map

**Found by** independent tests of storage, of membership and of client histories.

**Symptom.** Once other files had filled a node's disks, any change of the map made it refuse every call, reads included. Adding nodes to a full cluster stopped its reads and deletes, and the status blamed the network.

**Cause.** A map was installed only after it was written to a new file.

**Fix.** A node keeps two preallocated files on its first volume, each a quarter larger than the map. A map that does not fit overwrites the older one in place.
If no disk takes it even so, the node installs it from memory and repeats the write every 5 s. It then serves reads and works as a gateway.
It acknowledges and drops nothing in a group whose slot list is newer than its disks' map, which was the [earlier objection](../../disk-errors.md) to this.
A handoff or a release that cannot log its drop evicts the record from the index, which frees its space. Drops, maps and the node's values leave the last 64 KiB of a disk to tombstones:
without that, a growth used up the ballast, and 21 of 40 deletes failed.

**Rejected.** Using the ballast: a growing file takes freed space at once, and the next map finds none.

**Cost.** 2.5 times the map's size per node, but at most 0.1% of its capacity tier's records, or 8 KiB. A fixed reserve on every volume doubled the size of an empty node. So a node with less than 2,560 times the map's size in records, 25 MB in a cluster of 30, may have to follow the map from memory.
An evicted record may return, perhaps corrupt, after a crash before the next checkpoint. An earlier release does not read the reserve, so a node that is rolled back on full disks starts with its last ordinary map.

**Tests.** `TestFullDiskPersistsEveryMap`, `TestMapIsFollowedWhileNoDiskTakesIt`, `TestNothingIsAcknowledgedOrDroppedUnderUnpersistedSlotList`.
