# Expiry deleted 1,000 objects after their rule's removal was acknowledged

**Found by** an independent test of the S3 index's recovery.

**Cause.** The scan read the rules while the batch that removed them was in progress, and submitted an ordinary deletion. The expiry of uploads did the same.

**Fix.** Each expiry carries the row's age, and the writer evaluates the bucket's current rules for it.
To compare the rules instead would have delayed a page by a day after any unrelated edit.

**Test.** `TestExpirySparesRowsWhoseRuleWasRemoved`, for objects and for uploads.
