# A source whose `Seek` does nothing uploaded a suffix

**Found by** an independent review of the client. In the test, `Upload` failed over and returned the ID of the source's last megabytes, without an error.

**Cause.** Any `Seek` without an error made a source repeatable, even if it reported no size, so nothing checked the second attempt.

**Fix.** A source is repeatable only if `Seek` reports bytes to send. Their count is then checked on every attempt. **Cost:** a file of `/proc` does not fail over once it is read.

**Test.** `TestUploadIsNotRepeatedIfSeekDoesNothing`.
