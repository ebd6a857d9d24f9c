# Open: listings fail if a stopped cluster is upgraded without one node

**Found by** an independent test of upgrades. A healthy cluster of 0.3.0, whose nodes had once been copied or replaced, was stopped and upgraded, and one machine or fast disk did not start.
Listings failed, the status was `UNKNOWN`, and `cluster remove` refused. Reads worked, and nothing was lost. A rolling upgrade is not affected.

**Cause.** A regression of [the recheck after an upgrade](upgrade-during-repair.md). All candidates of a group become incomplete at once, which exceeds the fault budget,
so none becomes complete until every candidate answers with all of its disks.

**Why it is open.** Releases up to 0.3.0 store the same group state after a finished repair as during one. If the repairs were unfinished, the absent node may have the last replica of a video.
Trusting candidates that agree with each other would accept its removal, because empty ones agree too. Undoing the recheck restores the same data loss. Both were rejected by reading, and neither was built.

**Workaround.** Start the node or restore its disk. If a machine is lost, `cluster remove --accept-data-loss` ends the state, and so does `repair.delay` if its region has a spare machine.
`repair.delay` does not end it for a dead disk.

**Test.** `TestListingSurvivesStoppedUpgradeWithoutOneNode` is the expected failure. It also checks that listings resume when the node starts.
