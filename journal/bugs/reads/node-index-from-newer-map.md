# A node index from a newer map crashed a candidate

**Found by** a code review. It was shown only in a package test, which forces the order.

**Symptom.** `index out of range` in an RPC handler, which ends the process.

**Cause.** One handler took its view of the map. A map with a new node was installed, and another handler recorded that node as a video's resolver, or as a parent in a fan-out tree.
The first handler then asked its older view for that node's health.

**Fix.** A view reports a node that it lacks as down. Both callers then choose another node.

**Cost.** At worst one more rebuild.

**Test.** `rebuild.TestCandidateToleratesResolverFromNewerMap`.
