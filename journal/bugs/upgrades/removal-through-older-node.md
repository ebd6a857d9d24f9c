# A removal through an older node skipped the check

**Found by** a reading of the [removal check](../membership/removal-ignored-records.md). During an upgrade, `cluster remove` and `rebuild-region` were accepted without any comparison
of records if the command reached a node of 0.3.0 or older.

**Cause.** The receiving node runs the check, and the controllers did not ask whether it had.

**Fix.** A checked request already carries `removed_node_count`, which older nodes neither set nor forward. The controllers, which are upgraded first,
refuse to remove a holder of slots without that field or `accept_data_loss`. A guard in the command line would have missed older command lines and direct calls of the API.

**Cost.** During an upgrade such a removal must be sent to an upgraded node, so between the controllers' upgrade and that of the first node only drained nodes can be removed.
The older node still prints a plan, because the controllers cannot tell its request for one from an upgraded node's.

**Tests.** `TestUncheckedRemovalIsRefused` and `TestRemovalOfNodeWithoutSlotsNeedsNoCheck`.
