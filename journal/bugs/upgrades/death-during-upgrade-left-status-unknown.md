# A death late in an upgrade left the status unknown

**Found by** an independent test of the operator's tools. Five of 12 nodes had been replaced and repaired under 0.3.0, and one machine died before the last two were upgraded.
The status stayed `UNKNOWN`, its moves did not end, no node was safe to stop, and its removal was refused.

**Cause.** A regression of [unverified slots](removal-trusted-replaced-older-nodes.md). An older node's summary does not say that all of its disks work,
so the five could be verified only after the last candidate's upgrade, although they had compared their videos with it long before.

**Fix.** An incomplete or unverified node asks older candidates for their reports, which name failed and stalled disks. If all candidates answer with all disks, it is verified right after its own upgrade.

**Cost.** One call per older candidate and check. **Test.** `TestReportOfLegacyNodeCompletesVideoQuorum`.

## Open: the node or disk is absent before the replaced nodes are upgraded

The same state then lasts until it returns, is replaced, or is removed with `--accept-data-loss`. After the last upgrade, listings fail as well. No fix is possible, because
[the running nodes cannot tell](stopped-upgrade-blocks-listing.md#a-listing-cannot-be-right-in-both-histories) whether it has a last replica.
`TestStatusAssessesRepairedGroupAfterUpgradeWithoutOneNode` is the expected failure.
