# A full node kept deleted videos in its cache

**Found by** an independent test of client histories.

**Symptom.** A node with full disks was paused during 200 deletes, which then left the other nodes' logs. After it resumed, it served 46 to 70 of them from its cache.

**Cause.** It emptied its cache, but reads filled it again from its own replicas before repair had pulled the tombstones. Only a written tombstone was announced.
An eviction purged nothing, and left no live record for the later write to announce.

**Fix.** A tombstone that another node has stored is announced even if its write fails, provided that the video had a live record. That covers stalled and failed disks too.

**Test.** `simulation.TestFullHolderPurgesCachesOfPulledTombstone`.
