# The guide's copy stored each video of 8 MiB or more again

**Found by** an independent test of the manual.

**Cause.** From its multipart threshold, the AWS CLI copies with `UploadPartCopy`, which streams. The guide said that no copy moves bytes.

**Fix.** The guide raises the threshold, and says which operation stores bytes again.
To share a range of an extent was rejected: an extent would need an offset, and a clip that was cut from a video would keep the deleted rest on disk.

**Test.** `TestS3GuideCommands` runs the guide's commands. No test counts their bytes.
