# A suspended SQLite gateway served old rows after a takeover

**Found by** an independent test of the index's fixes. It did so for the reads that had queued during the suspension.

**Cause.** Its lease never expires, so that it can serve in an isolated region, and only a running process renews it.

**Fix.** After a gap in its polls, it asks the cluster before it answers. It continues if no quorum replies.

**Cost.** In an isolated region, reads wait for up to 2 s after such a gap.

**Tests.** `TestResumedSQLiteGatewayAsksTheStore`.
