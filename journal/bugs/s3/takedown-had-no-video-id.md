# No command gave the video IDs that the takedown of an object needs

**Found by** an evaluation as a user. The runbook named `coralreel delete --force-s3`, but nothing mapped an S3 name to an ID.

**Fix.** `coralreel-s3 locate BUCKET KEY` prints them. It must run before the object is deleted, because collection's queue has no names.

**Rejected.** A response header: an ID reads its video without any policy or expiry, so only those with the gateway's configuration get it.

**Test.** `TestLocatePrintsTheVideosOfAnObject`.
