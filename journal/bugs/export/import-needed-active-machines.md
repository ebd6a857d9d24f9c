# An import failed while a node was down

An independent test of backups imported into a smaller cluster without a spare machine, one of whose nodes was marked down. None of 40 videos was restored.

**Cause.** New groups went only to active nodes, so the groups that the IDs named could not be added.

**Fix.** If no cell has enough active machines, imported groups give the remaining slots to nodes that are down, just as existing groups keep theirs. Those nodes catch up when they return.

**Test.** `TestImportAddsGroupsWhileNodesAreDown`.
