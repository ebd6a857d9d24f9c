# A failed reload emptied the replica table

**Found by** an independent review, with a stub store.

**Symptom.** If a volume failed or returned while another was stalled, the node's summaries omitted all its replicas until a restart. They were not released, and a drain could not end.

**Cause.** The reload cleared the table before it checked the listing's error, and nothing repeated it. A failed lookup of one video was not repeated either.

**Fix.** After either error the table keeps its content, and is reloaded every second until that succeeds.

**Cost.** None without an error.

**Test.** `TestFailedReloadKeepsReplicaTableAndIsRepeated`.
