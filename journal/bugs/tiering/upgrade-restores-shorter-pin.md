# An upgrade replaces a pin by an earlier, shorter one

**Found by** an independent test of tiering. After `promote --for 75s`, a `promote --for 6h` reached only the two older candidates of a region, which were upgraded before the first pin ended.
The region then released the replicas of 15 of 24 videos if the upgraded node was stopped during the second request, and of 10 of 24 after a rollback without any fault.
No video is lost. Without the first `promote`, or with the same restarts on 0.3.0, every pin stays.

**Cause.** Nodes of 0.3.0 and earlier keep no version, so `restorePins` gives their pin version 0. `PinTable.MergeRecord` then prefers the third candidate's versioned record of the earlier pin.
The fix for [the same fault after a `demote`](upgrade-ended-later-pin.md) examined only records of demotions.

**Fix.** `removeObsoleteRecords` also removes a pin record if both older peers report an end that is over 10 s later. The node keeps the pin itself, so clocks that differ cannot end one early.
On nine processes, 0 of 24 videos lost their replicas, against 15 of 24 without the fix.

**Cost.** While a candidate's two peers run an older release, it lists each bucket that has a pin record, and makes two calls within the region per record. It does so one at a time, at most every 5 s.

**Open.** The earlier pin still wins if the third candidate does not reach both older nodes before one is upgraded, as when it is down. Nothing that they store orders the two requests.
It also wins against a later, shorter pin: that state looks like an extension that has yet to reach the older nodes. After the upgrade, repeat each `promote` that was made during it or during a rollback.

**Tests.** In `simulation`: `TestUpgradeKeepsPinThatExtendsEarlierPin` and `TestUpgradeKeepsShorterPinThatOneOlderCandidateMissed`. `TestUpgradeKeepsExtendedPinWhileThirdCandidateIsDown` is the expected failure.
