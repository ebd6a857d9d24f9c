# Nodes of a larger region missed deletions

**Found by** independent tests of membership changes and of client histories.

**Symptom.** With 6, 3 and 3 nodes, and three nodes of the large region stopped, a connected node served about 40 of 100 deleted videos from its cache.

**Cause.** Each node chose three receivers in every other region. If that region was larger, some positions were nobody's receiver.
Their senders all lay within the fault budget, so the rule that empties a cache never applied to them either.

**Fix.** Each node chooses its three senders, and a node announces to those that chose it. Equal regions have the same number of edges as before.
No cache depends on the overlay any more: see [pulled deletions](pulled-deletions.md).

**Cost.** A node of a small region announces to more nodes, in proportion to the sizes.

**Test.** `deletion.TestEveryNodeHasThreeSendersInEachOtherRegionOfAnySize`.
