# A cell cannot be removed (open)

**Found by** an independent test of the operator's tools. The machines of an added cell never started. Listings and exports failed, and `cluster remove` of those nodes was refused.
An old cell cannot be drained below `stripe.width` machines per region either.

**Cause.** A group can neither leave its cell nor be deleted.

**Not fixed.** No fix was tried. Every release rejects a map with a holder outside its group's cell, and the map cannot show that a group has never taken a write.
The refusal no longer advises adding nodes in the same change, which the commands cannot do.

**Test.** `TestAddedCellCanBeRemoved`, an expected failure.
