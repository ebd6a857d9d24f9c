# A half-close truncated an admitted view

**Found by** an independent review of the fix that ends abandoned reads, which had caused it.

**Symptom.** On links of 1 Mbit/s, a client that half-closed after its request got `200` and only 256 KiB.

**Cause.** The server took every FIN during a wait for a disconnect.

**Fix.** Once a read has written a part of its response, only a reset ends it. A client sends that if it closes with unread bytes, or receives more afterwards.

**Cost.** A client that takes every byte and then closes is noticed only after one more fetch.

**Still open.** Before the first byte, TCP does not tell a half-close from a close. So a later slice whose client half-closes gets `503` after waiting 1 to 2 s, although only starts should be refused.
Ignoring that FIN is worse: abandoned ranges then block cold reads for a minute. Sending an early byte to provoke a reset might work, and was not tried.

**Tests.** `gateway.TestAdmittedViewThatWaitsSurvivesAHalfClose`. `TestLaterSliceThatWaitsSurvivesAHalfClose` is an expected failure.
