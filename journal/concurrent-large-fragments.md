# A holder takes any number of large fragments at once (open)

**Found by** reading, after the encoder of a very large video had been bounded.

**Symptom.** Seven encoders that each send a fragment of a 1 GiB video at width 3 make one receiver hold 2.3 GiB. That is shown on the transport alone: a cluster would need over 60 GB for it.
The default `upload.max_bytes` and width give fragments of 17 MiB.

**Cause.** A fragment is one message. Each encoder bounds its own, but the transport bounds a receiver's bytes only per connection, and the handler runs once they have arrived.

**Not fixed.** No fix was tried. A receiver that stops reading would block the other calls of that connection. A fix needs fragments that are staged in parts, as replicas are, with a second path for older holders.

**Test.** `rpc.TestConcurrentLargeFragmentsStayWithinMemoryBound`, an expected failure behind the build tag `external`, because it takes 2.4 GB.
