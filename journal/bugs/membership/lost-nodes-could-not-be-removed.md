# Lost nodes could not be removed after a loss beyond the fault budget

**Found by** an independent test of the operator's tools. It destroyed 4 of the 6 machines of each region, and added 12. `cluster remove --accept-data-loss` refused the lost nodes, also one at a time.
So 64 of 72 groups refused uploads, and a backup could not be imported.

**Cause.** Such a loss is a mass failure, so the nodes stay `active`. The planner [counted silent nodes as running](removal-ignored-lost-region.md) in one of its checks, because they may return, also if the operator had stated that they are lost.

**Fix.** The flag skips that check. The removal of a running node is refused as before, and so is a merge of cells other than the removal of a whole silent one.
Without the flag, the refusal advised to drain the dead nodes. It now advises to bring them back, to replace them, or to pass the flag.

**Cost.** The flag now also removes many nodes that are only cut off, with any videos that only they have.

On 21 real nodes, a removal beyond the budget was still refused for running nodes with the flag, also right after a restart of all controllers, and without it for nodes that were cut off from the controllers.

**Tests.** `TestAcceptedDataLossRemovesOnlySilentNodesBeyondTheFaultBudget` and `TestRefusedRemovalAdvisesDrainOnlyForRunningNodes`.
