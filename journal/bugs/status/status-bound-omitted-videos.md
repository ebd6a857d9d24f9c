# The status's bound omitted videos of holders under repair

**Found by** a chance failure of `TestDigestsAreNeverSaferThanRecords`. Three videos each lacked another region's replicas, and the bound by digests counted two at risk.

**Cause.** The bound covered only the videos of the largest digest. A holder under repair whose digest differs may have others. It mattered only for buckets whose records were not compared.

**Fix.** If such a bucket may be at risk, each distinct differing digest adds its count to the bound, which the status limits to the number of videos.
Differing replicas on one such holder must be inspected, as those of a third candidate already were. Differing commit markers on one such holder still count like a silent candidate's.

**Cost.** `at_risk_videos` is a looser bound while candidates are being repaired and their records are not compared.

**Tests.** The property test is unchanged in its inputs and conditions. `TestAtRiskBoundCoversVideosOutsideLargestDigest` and `TestRepairingPrimaryMayHaveLastReplica` keep the cases.
