# A cell cannot be removed (open)

**Found by** an independent test of the operator's tools. The machines of an added cell never started. Listings and exports failed, and `cluster remove` of those nodes was refused.
An old cell cannot be drained below `stripe.width` machines per region either.

**Cause.** A group can neither leave its cell nor be deleted.

**Tried and discarded.** When a change removed every node of a cell, the planner recreated its groups, empty, in the first cell. That is a valid map, and it passed the test below.
On processes the removal was still refused, also after `repair.delay`: a silent cell is a mass failure, so its nodes are not marked down, and silent nodes may be removed only within the fault budget.

**Not fixed.** The attempt would have to bypass that check too. Neither the map nor the planner's other input records that a node has ever started, so a cell that has videos and is cut off looks the same.
Its recreated groups would count as caught up, without their videos and tombstones. A safe fix needs a durable record of each node's first start, written before it accepts a write.
The [manual](../docs/membership.md#cells) states the limit.
The refusal no longer advises adding nodes in the same change, which the commands cannot do.

**Test.** `TestAddedCellCanBeRemoved`, an expected failure.
