# No alert fired while every S3 upload failed

**Found by** an independent test of the alerts. The nodes had retired the gateway's token, and 117 failed uploads were under 1% of all requests.

**Cause.** `CoralreelS3RequestsFail` sums all operations.

**Fix.** `CoralreelS3WritesFail` has the same limit for writes alone. A rule for each operation would fire for two failures of a rare one.

**Cost.** An outage of all requests now fires both alerts.

**Test.** The case "every upload fails among many reads" in `s3-alerts_test.yml`.
