# After an eviction, each pull transferred nearly all pin records

**Found by** a review of the replicated pins.

**Symptom.** Once a full table had evicted records, each `promote` or `demote` in a group made its candidates exchange nearly all of the group's records, until the evicted ones expired.

**Cause.** A table declines the records that it has evicted, so its bucket sums never equaled a peer's again.

**Fix.** Both messages of a pull carry their sender's eviction cutoff. Each side leaves the records that the other declines out of its sums, and the version floor of the response covers them.

**Cost.** With a peer that has evicted, a pull scans the group's records once more. Release 0.5.0 sends no cutoff, so pulls with it stay large.

**Tests.** `TestDigestsConvergeAfterAnEviction`, `TestPullRaisesVersionFloorOverOmittedRecords`.
