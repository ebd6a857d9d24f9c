# A move dropped a replica before its new holder had one

An independent test of membership added a node and did not start it. Half of the hot videos had five replicas 15 s later.

A handoff required only the responsive primaries of its region, and five acknowledgements. A third candidate dropped its replica in the same way while a primary of another region was down.

A node that leaves a primary's slot now needs that slot's new holder, and any other node needs all six primaries. So a third candidate keeps its replicas, and
its drain waits, until every primary has returned or been replaced.

Tests: `TestReplicaStaysUntilNewHolderHasOne` and `TestReplicaStaysWhileItStandsInForPrimaryOfAnotherRegion`.
