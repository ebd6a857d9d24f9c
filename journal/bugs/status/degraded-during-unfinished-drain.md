# A reproduction of a false `DEGRADED` killed a node that still had slots (no bug)

**Found by** a rerun of the script for [an upload in progress that counted as degraded](false-degraded-beside-delete.md). It failed once, with `repaired_records` above 0 at its end.

**Cause.** The script adds a node, drains it, waits until `moving_slots` is 0, and then kills the node, which it takes to have no record. The drain's moves are deferred until those of the addition have ended,
and for one epoch between the two no slot moves. In 1 of 8 starts the wait ended in that epoch, with 27 slots on the node. The uploads then really lacked a holder, and repair later wrote their records.

**Evidence.** Without the wait, 3 of 3 runs fail in the same way. The failed run's own log was not available. In 2,922 samples of a build that logged each degraded video, every one either had the killed node as a holder,
or still lacked a replica after the 2.3 s of reinspection.

**Fix.** None in the product. A script must also wait until `deferred_move_count` of `cluster show` is 0.
