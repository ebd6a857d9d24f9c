# An isolated node with an old map ended a listing

An independent test of backups cut off a region, and added groups. `list` and `export` then omitted 700 of 1,700 videos with exit code 0.

**Cause.** Only the listing of a group checked a quorum. A page whose cursor was beyond the node's map listed no group, and the search for a newer map ignored silent members.

**Fix.** The last page needs answers from a quorum of every group's candidates, none of which has a map with more groups. If a newer map has more nodes, it asks those too.
The controllers are not asked, because a listing must work without their quorum.

**Cost.** No more calls. The listing of a part now also fails while a group of another part is beyond the fault budget.

**Test.** `TestIsolatedNodeDoesNotEndListing`.
