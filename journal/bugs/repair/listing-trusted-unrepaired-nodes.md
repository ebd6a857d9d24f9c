# Listings trusted nodes that were still being repaired

**Found by** independent tests of membership, of the operator's tools and of client histories.

**Symptom.** With replaced nodes under repair and the budget spent besides, `list` and `export` exited with 0 without up to a third of the videos.

**Cause.** A candidate counted once it had the group's tombstones, long before it had its videos. It also kept counting after the loss of a fast disk or a corrupt replica, and the previous holder of a moving slot counted merely by answering.

**Fix.** A node persists which slots have moved to it or have lost records. The store marks a lost volume in the write that drops it, so a crash cannot lose that fact.
Such a slot counts again once each video of a quorum of complete candidates has a record on the node, or is durable on the other candidates. Until then the status counts it in `unready_groups`, so `fault_budget_whole` waits for it.

**Rejected.** Waiting for an empty repair queue. A third candidate may have acknowledged a replica that repair never gives back to it.

**Cost.** One comparison of inventories per moved or repaired slot, and one summary per candidate every 1 to 20 s until then. A node of an earlier release still counts once it has its tombstones.

**Test.** `TestListingDoesNotCountUnrepairedNodes`.
