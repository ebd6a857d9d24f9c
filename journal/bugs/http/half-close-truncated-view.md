# A half-close truncated an admitted view

**Found by** an independent review of the fix that ends abandoned reads, which had caused it.

**Symptom.** On links of 1 Mbit/s, a client that half-closed after its request got `200` and only 256 KiB.

**Cause.** The server took every FIN during a wait for a disconnect.

**Fix.** Once a read has written a part of its response, only a reset ends it. A client sends that if it closes with unread bytes, or receives more afterwards.

**Cost.** A client that takes every byte and then closes is noticed only after one more fetch.

Before the first byte, [a probe](half-close-refuses-waiting-upload.md) tells a half-close from a close.

**Test.** `gateway.TestAdmittedViewThatWaitsSurvivesAHalfClose`.
