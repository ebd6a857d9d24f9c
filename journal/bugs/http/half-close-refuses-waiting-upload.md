# A half-close ended an upload or a later slice that waited

**Found by** an independent review of uploads. On a full link, 8 of 8 complete uploads got `503` after their clients half-closed. Release 0.3.0 stores them.

**Cause.** The gateway ended a waiting request after a FIN, so that an abandoned upload publishes nothing and an abandoned read frees its link. A FIN does not distinguish a close from a half-close.

| Option | Result |
| --- | --- |
| Ignore the FIN | Abandoned uploads are published, and abandoned ranges block cold reads for a minute, as in 0.3.0 |
| An interim `1xx` response | Not run. HTTP/1.0 has none, and some clients take it for the final one |
| A byte of TCP urgent data | Not run. A middlebox that clears the flag puts it into the stream |
| **Send the response's first bytes early** | Every response starts with `HTTP/1.1 `. A closed socket answers one of those bytes with a reset, and only a reset ends a request |

A client can take the byte and close later, which sends nothing. So the nine bytes go at doubling intervals, over about 4 minutes; after that TCP keep-alive finds it.
The scan that watched reads now watches uploads too, which no longer need a timer each.

**Cost.** A half-closed client that waits over 1 s gets its status line in several segments. A disconnect of a distant client is noticed one scan (1 s) later.

**Tests.** `TestUploadThatWaitsSurvivesAHalfClose`, `TestLaterSliceThatWaitsSurvivesAHalfClose` and `TestHalfClosedUploadEndsOnlyIfItsClientCloses`.
