# Evicted records returned beside their tombstones

**Found by** an independent check of client histories, before the [eviction](unwritten-tombstones.md) was released.

**Symptom.** A node deleted videos on full disks, and crashed. 80 to 93 of 100 fragments returned, were never erased, and later kept `fault_budget_whole` false.

**Cause.** A drop that cannot be logged changes only the index. The tombstone then went to another volume, found nothing to drop, and was covered by that volume's checkpoint, so the restart compared nothing.

**Fix.** Such a drop requests a reconciliation of the volumes, as a superseding write already did. The removal of a corrupt record had the same fault.

**Cost.** The next start compares the volumes' indexes.

**Test.** `diskstore.TestUnloggedDropDoesNotReturnBesideItsTombstone`.
