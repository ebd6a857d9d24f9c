# Listings failed if a stopped cluster was upgraded without one node

**Found by** an independent test of upgrades. A healthy cluster of 0.3.0, whose nodes had once been copied or replaced, was stopped and upgraded, and one machine or fast disk did not start.
Listings failed, the status was `UNKNOWN`, and `cluster remove` refused. Reads worked, and nothing was lost. A rolling upgrade is not affected.

**Cause.** A regression of [the recheck after an upgrade](upgrade-during-repair.md). All candidates of a group become incomplete at once, which exceeds the fault budget,
so none becomes complete until every candidate answers with all of its disks.

**Fix.** For a listing, an upgraded node counts as it did before its upgrade, once it has compared its videos with those of the reachable candidates. A stopped upgrade so ends in the same state as a rolling one.
The slot is [unverified](removal-trusted-replaced-older-nodes.md#an-upgrade-while-the-last-holder-is-stopped), so the status stays `UNKNOWN` and the removal needs `--accept-data-loss`.
A node that reaches all candidates and finds its repair unfinished records a loss, and counts for nothing until that is repaired.

**Test.** `TestListingSurvivesStoppedUpgradeWithoutOneNode`.

## Open: a listing cannot be right in both histories

Under 0.3.0, five primaries get new disks, the sixth stops, and the five copy whatever they can reach.

- In the first history, they had copied every video before it stopped. One machine is missing, so a listing must succeed.
- In the second, there was one more video, which none of them had copied yet. Six of its replicas are missing, so a listing must fail.

That release stores no progress of a repair, and a hot video leaves no record outside its primaries. The running nodes therefore have the same disks in both histories, and any rule gives both the same answer.
The status and a removal take the answer that is safe in the second. A listing takes that of the first, as 0.3.0 does: it needs one fault where the second needs six, and a refusal also prevents a backup.
So beyond the fault budget a listing can omit that video until its holder starts. That was already so after a rolling upgrade, and the fix extends it to a stopped one.
A repeated export keeps the video's file, and fails. `TestListingFailsAfterUpgradeWithoutLastHolder` is the expected failure.
