# Slots did not return to a node whose disk had recovered

**Found by** a run of the tests on two busy cores, in which `TestSlotsLeaveNodeWithoutWorkingCapacityDisk` failed once. The host's nearly full disk was the first suspect, but is not needed.

**Cause.** It is a regression from [avoiding full receivers](drains-that-never-end.md). A node measures its free space every 5 s, and a failed capacity disk has none.
The first heartbeats after the recovery repeated that 0, so the leader could mark the node active and pass it over as full. The leader then planned again only after
the next change of the map. The same kept slots from any node whose space was freed, unless that changed the upload weights.

**Fix.** A node does not measure while it cannot store. While a node counts as full, the leader plans again at each poll of the free space.

**Cost.** One plan every 5 s on the leader, while a node counts as full.

**Tests.** `TestRecoveredDiskIsNotReportedAsFull`, `TestSlotsMoveToNodeThatIsNoLongerFull`.
