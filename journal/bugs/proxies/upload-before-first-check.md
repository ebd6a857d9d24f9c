# After its start, HAProxy sends uploads to nodes that it has not checked

**Found by** an independent review of the tests, against those of 0.5.0.

**Symptom.** Until its first health check has failed, a draining or isolated node gets uploads, which another region could have taken. HAProxy of 0.5.0 does the same.
The nginx of 0.5.0 checked a node before each request, and now runs in front of HAProxy.

**Cause.** HAProxy 2.6 starts with every server up. `reload.conf` covers only a reload.

**Tried.**

- `tcp-request inspect-delay 1s` for the uploads of the first second. HAProxy did not wait, even with `WAIT_END` as the only rule: uploads of 5 bytes and of 1 MB reached the isolated node within 4 ms.
- A state file in which every server starts down. With checks of 400 ms, every upload of the first 1.2 s then got `503`. A healthy region would pay that at each start.

**Test.** `TestNginxSendsNoUploadToAFailedNodeBeforeItsFirstCheck`, which is expected to fail.
