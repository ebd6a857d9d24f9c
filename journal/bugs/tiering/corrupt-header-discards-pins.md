# A corrupt record header discarded a node's pins

**Found by** an independent check of clients' records. One inverted byte on each of a region's three candidates, and a joint restart, lost all 10 pins in 5 of 5 runs.

**Cause.** A loss of unknown records cleared every value of `STATE`, at every start until the next checkpoint. A corrupt tombstone, and a failed or missing volume, did the same.

**Fix.** Each of those faults now clears only the values that describe the records.

| Value | After a loss | Reason |
| --- | --- | --- |
| Pins, heat | Kept | Pins are versioned, and heat decays by its age |
| Refused uploads that lack a tombstone | Kept | Their videos would stay listed |
| The scrubber's cursor | Kept | The end of its cycle would be late |
| Slot states, the disks' sequence numbers, start shards complete, marks of volumes | Cleared | They vouch for records, or qualify a value that does |

**Cost.** None in speed or format. A loss while no volume has space for `STATE` still removes the files, and with them every value, until one has space.
Volumes that have served apart keep no value either.

**Tests.** `TestLossOfRecordsKeepsIndependentValues`, `TestIndependentValuesDoNotPreventClearingOnFullDisks`.
