# A retried or resumed import skipped its demotion

An independent test of backups found this by reading, and then interrupted an import five times: up to 35 of 800 videos kept six replicas after exit code 0.

**Cause.** A video that an earlier attempt had stored gets `409`, at which the import returned.

**Fix.** After a `409`, the import demotes a video that was never demoted. It spares a promoted one, because an import into a live cluster would otherwise demote its most watched videos.
An interrupt lets the demotions in progress finish. A first fix demoted only after a failed attempt of the same run, and so missed the resumed import.

**Cost.** One more request for each video that the cluster has. An import into a live cluster demotes the recent uploads that it contains early.
A kill in the middle of a demotion still leaves that video's replicas to the policy.

**Test.** `TestImportDemotesStoredVideoUnlessItIsPromoted`.
