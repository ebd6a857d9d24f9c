# A node that was upgraded during a move counted as complete

**Found by** an independent test of upgrades. A cluster was upgraded while 0.3.0 rebuilt a region, and four more machines stopped.
The status omitted 57 of 300 videos, which were unreadable, with `unassessed_groups=0`.

**Cause.** [The recheck after an upgrade](upgrade-during-repair.md) skipped nodes that had never lost a disk. Releases up to 0.3.0 store a moving slot as synced once it has the tombstones.

**Fix.** A slot that was stored with `move_version` and without `tracks_losses` is rechecked too.

**Cost.** Such a slot is unready until it has been compared, as in a move that starts under this release.

**Test.** `TestUpgradeDuringMoveLeavesSlotIncomplete`.
