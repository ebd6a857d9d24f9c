# The rebuild of a complete export failed after a change of the writer

**Found by** an independent test of the S3 gateway. A writer whose clock was 2 s ahead handed over just before an export, and the `rebuild --until` that the import printed reported a gap.

**Cause.** A segment can have an earlier time than its parent, and the rebuild selected each by its own time.

**Fix.** It also keeps the ancestors of every selected segment, which were stored before that one.

**Cost.** None.

**Tests.** `TestSelectUntilKeepsAncestorsWithLaterTimes`.
