# A node that could not catch up was reported as slow

**Found by** an independent test. A node restarted in an isolated region, and `slow_nodes` named it for as long as the partition lasted.

**Cause.** It refuses reads until it reaches a tombstone quorum. Its neighbors avoid it by counting each refusal as late, and the status took that for slow hardware.

**Fix.** A node with unready groups is not reported as slow. Other findings name it.

**Limit.** The neighbors remember a refusal for 10 s, so the finding can still appear for that long once the node has caught up. Its alert needs 15 minutes.

**Test.** `TestNodeThatCatchesUpIsNotReportedAsSlow`.
