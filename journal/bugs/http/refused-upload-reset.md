# A refused upload was reset if its client paused

**Found by** an independent test of the clients.

**Symptom.** A client sent a header with a wrong token, paused for 7 s, and then got a broken pipe instead of its `401`.

**Cause.** The node closed the connection unless a byte arrived in the first 5 s after the refusal.

**Fix.** After those 5 s the connection only becomes evictable. It closes after 30 s without a byte, as an accepted upload does.

**Cost.** A refused client that neither sends nor closes keeps an evictable connection for 35 s instead of 5.

**Test.** `gateway.TestRefusedUploadThatPausesGetsItsStatus`.
