# Stopping a listed machine ended uploads or demotions

**Found by** an independent test of the status. With one link between regions cut, stopping a listed stop set failed 60 of 60 uploads and ended the controllers' quorum.
In a cell with only hot videos and one dead machine, a second set was listed, and its stop failed a third of the demotions.

**Cause.** "Safe to stop" judged only the records of existing videos, as the reporting node reached them.

**Fix.** A cut link makes every node unsafe to stop. Each group that takes uploads or has hot videos is also assessed with the stripe that it would write next,
on the holders that answer and have a working disk. That stripe's commit markers are on the candidates, so it covers uploads too.
Both rules set `safe_to_stop`, from which `status --node` and the stop sets follow.

Full disks were left out, so that a full cluster can be upgraded. [A later fix](stop-set-beside-full-node.md) covers them.

**Cost.** A rolling restart waits for the repair of a cut link, and beside a dead machine until its slots have moved, even in an empty cluster.

**Tests.** `TestNextStripeIsDurableWithoutAnyStopSet`, `TestCutLinkLeavesNoStopSet`.
