# A listing omitted videos after an upgrade without their last holder

**Found by** reading the code, after an independent test of upgrades. Five primaries got new disks under 0.3.0, the sixth stopped during their repair, and the others were upgraded.
A listing and an export then succeeded without the videos that only the sixth had.

**Cause.** A listing counted [unverified](removal-trusted-replaced-older-nodes.md#an-upgrade-while-the-last-holder-is-stopped) slots. At first only a rolling upgrade left such slots.
After a stopped one, [all slots were incomplete](upgrade-during-repair.md), and one absent machine failed listings. The fix of that refusal, which the test had reported, extended the wrong answer to a stopped upgrade.

**Fix.** Once no reachable candidate of a group runs an older release, a listing counts only verified slots, as the status does. Its `503` names the absent node and the remedies.
Each restored listings on real processes: starting the node, replacing it or its disk, and removing it.

**Cost.** The refusal is back, and follows a rolling upgrade too. It is part of [an open issue](death-during-upgrade-left-status-unknown.md).

**Open.** While a reachable candidate still runs an older release, a listing counts unverified slots, as 0.3.0 does, and can omit such videos.
Otherwise a rolling upgrade would fail listings within the fault budget. `TestListingFailsDuringUpgradeWithoutLastHolder` is the expected failure.

**Tests.** `TestListingFailsAfterUpgradeWithoutLastHolder`, `TestListingRequiresAbsentNodeOnlyAmongUpgradedUnverifiedCandidates` and `TestListingResumesWhenNodeReturnsAfterStoppedUpgrade`.

## A listing cannot be right in both histories

Under 0.3.0, five primaries get new disks, the sixth stops, and the five copy whatever they can reach.

- In the first history, they had copied every video before it stopped. One machine is missing, so a listing must succeed.
- In the second, there was one more video, which none of them had copied yet. Six of its replicas are missing, so a listing must fail.

That release stores no progress of a repair, and a hot video leaves no record outside its primaries. The running nodes therefore have the same disks in both histories, and any rule gives both the same answer.
A wrong answer is worse than a refusal, so a listing, the status and a removal all take the answer that is safe in the second.
