# A rebuild relied on journal videos whose uploads had failed

**Found by** the index's simulation, before any release, except for the third case, which 0.5.0 has too. A failed upload can leave a video that is listed and readable, but not durable.

| The rebuild had read | Then | Fix |
| --- | --- | --- |
| Such a copy of a segment | `fsck` deleted the durable copy as an orphan | It registers every copy |
| Such a record of a checkpoint | Collection deleted the durable journal before it | It releases nothing. Videos before the newest checkpoint make the next one due |
| Such a last segment | A gateway served its rows before it had uploaded it again | Reads of those keys wait, unless the markers show that an upload had succeeded |

Making reads wait for the last batch after every rebuild would be simpler. But its keys, and the listings that include them, would stay unreadable in a cluster that accepts no write.

**Cost.** A rebuild shortly after a checkpoint causes one more.

**Tests.** `TestRebuildKeepsEveryCopyOfASegment`, `TestRebuildReleasesNothingForAnUnacknowledgedCheckpoint`, `TestRebuiltDatabaseHidesABatchThatMayNotBeDurable` and `TestSimulatedOperator`.
