# Paused nodes confirmed deletions that they had missed

**Found by** an independent review of the rule that keeps caches after one restart in a cut, before its release.

**Symptom.** One region was cut off, and three nodes of a second were paused, during deletes. The third region died, and the rest of the second restarted. A resumed node served deleted videos 24 s after the cut healed.

**Cause.** The rule counts the logs of a node's senders, which need not be holders. It took a log for complete from the start of its process, although a paused node gets no announcements.

**Fix.** A sender's log counts only from when it last missed a pull, and from when the pulling node last resumed.
Counting every node that is no sender as missing would have disabled the rule in regions of ten nodes.

**Cost.** A pause during a cut between all regions, together with a restart, can empty caches that missed nothing.

**A pause of under about 3 s** can go unnoticed by this rule, because pulls at 1 s intervals cannot tell it from a slow answer. A deletion is then lost only if every candidate that acknowledged it stops too,
which the [audit of lost candidates](power-loss-after-delete.md#the-holders-stay-down-or-had-just-checkpointed) detects.

**Tests.** `simulation.TestLogsOfPausedNodesCountAsMissing` and `TestDeletionDuringShortPauseReachesCachesAfterCut`. A simulated pause only holds messages, so it does not cover a node's detection of its own pause.
