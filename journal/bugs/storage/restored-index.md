# A restored node trusted an index that its files did not match

**Found** by an independent test of backups. After `cp -a` over existing files, or from a `tar` of a running node, a node counted records that it lacked,
and a loss within the budget left 6 to 25 videos unreadable. It also called bytes erased that the restore had brought back.

**Cause.** Pebble numbers its files, so a newer index survives a restore over it, while the segments get their old content. A live backup reads the index
and the data at different times. A start checked only that each segment exists.

**Fix.** Each checkpoint ends by replacing the document `CHECKPOINT`, which has the end of the log and its own birth time. A volume in which that document
or `STATE` is a copy rebuilds its index, verifies every payload, and scans for unerased bytes. Every start also drops replicas without a blob, and compares the segments' sizes in the background.
Sizes alone would have missed erased bytes that return. A rebuild at every `--replace` would have read all healthy disks whenever one is replaced.

The document also shows that Pebble has loaded an older checkpoint, after which a dropped record returned. And every rebuild now compares all volumes,
because a record that it revives, such as the original of an aborted compaction, may have its tombstone on another one.

**Cost.** Two more fsyncs per checkpoint. A copied volume is read once in full, and counts as failed until then. Without birth times only the checks of names and sizes apply.

**Tests.** `audit_test.go` in `storage/blobstore`.
