# A loss during the start was not reported

**Found** by an independent reading of the code. It was not shown on processes.

**Symptom.** If a volume failed between the loading of the slots' states and the end of the start, the node could go on counting toward tombstone quorums, and save that claim again.

**Cause.** The store's callbacks did nothing until the data path existed.

**Fix.** The node queues those events, and delivers them before it opens a port.

**Test.** `TestStoreEventsDuringStartReachDataPath`.
