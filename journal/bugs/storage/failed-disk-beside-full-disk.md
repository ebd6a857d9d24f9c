# A node kept its slots with one capacity disk failed and the other full

**Found by** an independent test of disk faults. One capacity disk died, and other files filled the second. The node stayed `active`, and its lost fragments were never rebuilt.

**Cause.** `CanStoreFragments` counted a volume as full only if its own live records took over three quarters of it. The state then lasted until a volume joined, which a brief shortage must not cause.

**Fix.** A volume also counts as full if other files, or a fast directory, leave its available and reclaimable bytes below a quarter. That state ends once other files have shrunk by the size of the reserve.
So a brief shortage ends before `repair.delay`, and the space that the departing slots free does not bring them back. A volume that its own records have filled, and a node without a failed volume, behave as before.

**Rejected.** Without any stored state, the slots would leave and return for ever.

**What failed.** At first the replicas of a fast directory on the same file system counted as a shortage too, which then never ended. A test of the fix found that.
They now count as free, and `TestReplicasOnTheSameFileSystemDoNotFillRemainingVolume` shows it.

**Cost.** If other files repeatedly grow and shrink, each time for longer than `repair.delay`, the slots move each time. By the code, so can a quota that `statfs` does not show.

**Test.** `TestNodeGivesUpSlotsWhileOtherFilesFillRemainingVolume`.
