# A retried import skipped its demotion

An independent test of backups found this by reading. If an attempt stored a video and its response was lost, the next got `409`, and the video kept six replicas until the policy demoted it.

**Fix.** A `409` after a failed attempt leads to the demotion too. A `409` at the first attempt does not, because an import into a live cluster would demote its hot videos.
So an interrupted import still leaves the videos in progress to the policy.

**Test.** `TestImportDemotesVideoThatFailedAttemptStored`.
