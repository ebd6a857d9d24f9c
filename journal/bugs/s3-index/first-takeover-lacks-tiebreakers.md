# Two copies of an index of release 0.5.0 could both win their first takeover

**Found by** an independent test of the index's fixes. It happened in 2 of 5 attempts, with both gateways started within a round trip.

**Cause.** The contenders must share videos that both know before either starts, and such an index has only three markers.
Its twin: a rebuild from the journal of 0.5.0 had no owner marker, so its takeover deleted nothing before it confirmed the marker that a batch deletes. A batch of a gateway of 0.5.0 could pass in between.

**Fix.** A tiebreaker needs no bytes, only an ID whose tombstone can be written. A node derives 24 such IDs from the ID of a marker, the same in every call. The migration and the rebuild store them as the tiebreakers.
The rebuild also treats the two newer markers as owner markers, as the migration does.
At first it did so for the markers of an unfinished first takeover too, and then confirmed none that a batch deletes. An independent test lost a write that way in 4 of 18 attempts.

**What failed.**

| Option | Result |
| --- | --- |
| Random subsets of the three markers | They collide in one case of three |
| Tiebreakers that a contender uploads | The other does not know them, and a gateway has no token with which to list the cluster |
| A random wait before each of the three deletions | By calculation, waits of up to 10 s collide once in 16,000, and a pause of the cluster aligns them |
| Upload 24 segments again, and use the originals | A recent checkpoint leaves fewer |

**Cost.** One more endpoint, `POST /v1/videos/{id}/derived-ids`, and 72 tombstones once. The nodes must be upgraded before the gateway, which otherwise refuses to start and changes nothing.

**Tests.** `TestRebuildDuringTheFirstTakeoverKeepsTheRolesOfItsMarkers`, `TestFirstTakeoversAfterTheUpgradeDoNotBothSucceed`, `TestRebuiltDatabaseAndBatchOfFormerReleaseDoNotBothSucceed`, `TestMigrationBeforeTheUpgradeOfTheNodesChangesNothing`.
