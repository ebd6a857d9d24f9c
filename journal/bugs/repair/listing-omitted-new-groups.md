# Listings omitted the groups of a newer map

**Found by** independent tests of membership, of the operator's tools and of the clients.

**Symptom.** After `cluster grow`, a node that had been paused or could not write its map ended a listing without the new groups, and `list` and `export` exited with 0.
`status` counted none of their videos, and `explain` failed or asked former holders.

**Cause.** Holders refuse a caller only for a group that has changed, and new groups change no other.

**Fix.** Every response already carries its sender's epoch, also in earlier releases. Before its last page, a listing pings every node and fetches the newest map that one has, or fails.
`status` and `explain` do the same with the answers that they collect anyway, and `cluster show` asks the controllers.
`TestListDuringMovesWithRegionDown` therefore no longer waits for the asked node to have the new map.

**Rejected.** Trusting the last group's holders alone: new groups may be in another cell.

**Cost.** One ping per node and listing. A newly silent controller delays `cluster show` by up to 1.5 s.

**Test.** `TestAnswersIncludeGroupsOfNewerMap`.
