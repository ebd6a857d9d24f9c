# A half-close ends an upload that waits (open)

**Found by** an independent review of uploads. On a full link, 8 of 8 complete uploads got `503` after their clients half-closed. Release 0.3.0 stores them.

**Cause.** The gateway ends a waiting upload after a FIN, so that an abandoned one publishes nothing. A FIN does not distinguish a close from a half-close.

**Not fixed.** No fix was tried: ignoring the FIN would publish abandoned uploads again. A client must keep its side open until the response.

**Test.** `TestUploadThatWaitsSurvivesAHalfClose`, an expected failure with a mock data path.
