# A cell's merge was accepted although it could not fit

**Found by.** An independent test of membership.

**Symptom.** The irreversible drain of a cell with hot videos, or with stripes wider than its oldest groups, filled the receivers and never ended.

**Cause.** Nodes reported only their capacity tier as stored, and each machine's share was bounded by the narrowest group.

**Fix.** They report both tiers, and the widest group bounds the share.

**Cost.** A merge is refused if its replicas would fit only on the fast disks.

**Tests.** `TestCellMergeNeedsSpaceForTheWidestStripe`, `TestStoredBytesIncludeTheFastTier`.
