# The manual's upload lost parts, and its migration lost objects

**Found by** an independent test that ran the manual's text. The upload was completed with 1,000 of 1,003 parts. The migration omitted `v//3.mp4`, `/v/4.mp4` and `v/5/`, and its check found no difference.

**Cause.** The first read one page of `ListParts`, and no test ran it. The second used rclone, which takes keys for paths, for both the copy and the check.

**Fix.** The upload reads every page, and refuses to complete unless each part has arrived. The migration is a short boto3 program that holds one page of keys, and checks in both directions.
It records the source's ETag and time in each copy, because the ETags of multipart objects differ between stores. **Cost:** one `HEAD` per object and direction, and 62 bytes of metadata.

**Test.** `TestS3GuideCommands`, with `testdata/s3guide.py`.
