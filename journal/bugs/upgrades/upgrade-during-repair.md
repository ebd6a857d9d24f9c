# A node that was upgraded during its repair counted as complete

**Found by** a search for twins of [a removal that trusted older nodes](removal-trusted-replaced-older-nodes.md). Five replaced primaries were upgraded during their repair.
The sixth stopped, its removal was accepted, and 5 of 200 videos were lost.

**Cause.** Releases up to 0.3.0 store neither `loss_groups` nor `lacks_videos`, and their absence was read as "complete". A rollback discards both too.

**Fix.** Each save sets `tracks_losses`. If a stored state has neither that nor `is_original`, every slot is incomplete until it has been compared with the other candidates.

**Cost.** A node that ever lost a disk has unready groups after its upgrade: for about 0.5 s with 100 videos. If a stopped cluster is upgraded as a whole, and such nodes
exceed the fault budget, listings wait until every candidate answers or is replaced.

**Test.** `TestUpgradeDuringRepairLeavesSlotsIncomplete`.
