# An upgrade replaces a pin by an earlier, shorter one

**Found by** an independent test of tiering. After `promote --for 75s`, a `promote --for 6h` reached only the two older candidates of a region, which were upgraded before the first pin ended.
The region then released the replicas of 15 of 24 videos if the upgraded node was stopped during the second request, and of 10 of 24 after a rollback without any fault.
No video is lost. Without the first `promote`, or with the same restarts on 0.3.0, every pin stays.

**Cause.** Nodes of 0.3.0 and earlier keep no version, so `restorePins` gives their pin version 0. `PinTable.MergeRecord` then prefers the third candidate's versioned record of the earlier pin.
`removeObsoleteDemotions`, the fix for [the same fault after a `demote`](upgrade-ended-later-pin.md), examines only records of demotions.

**Open.** No fix was tried, because there was no time to review one before the release. A possible fix is to remove a pin record too if both older peers report a clearly later end.

**Workaround.** After the upgrade, repeat each `promote` that was made during the upgrade or a rollback.

**Test.** `TestUpgradeKeepsPinThatExtendsEarlierPin` in `simulation` is the expected failure.
