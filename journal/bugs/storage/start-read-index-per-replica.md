# A start read the index once per replica

**Found** by an independent test of a large library.

**Symptom.** With 800,000 videos and 1,000 replicas on disks of 8 ms per operation, a node opened no port for 22 s, and none at all while a disk stalled.

**Cause.** The replica table asked each capacity volume for each replica's commit marker, before the locators were loaded.

**Fix.** `ListReplicas` uses only memory, and reports whether that had every answer. Until it has, the table is reloaded every second. No deletion relies on the table.

**Cost.** Until the locators are loaded, the node's summaries count a promoted replica as one without a stripe.

**Tests.** `TestListingOfReplicasAfterStartReadsNoIndex`, `TestReplicaTableLearnsOfCommitMarkersOnceLocatorsAreLoaded`.
