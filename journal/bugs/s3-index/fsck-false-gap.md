# `fsck` reported a gap in a complete journal

**Found by** an independent test of the S3 index. It did so if a checkpoint ended during its listing, and collection then deleted the older journal.

**Cause.** It judged the journal as of its start, by a listing that could lack both the old and the new videos.

**Fix.** It adds the videos that the database has registered after the listing, and compares again if a checkpoint has ended meanwhile. The first version of this fix looked for the last remaining segment one round trip at a time, and took over 200 s on a slow link.

**Cost.** None.

**Tests.** `TestFsckBesideCheckpointFindsNoGap`.
