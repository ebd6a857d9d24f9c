# A holder took any number of large fragments at once

**Found by** reading, after the encoder of a very large video had been bounded.

**Symptom.** Seven encoders that each send a fragment of a 1 GiB video at width 3 made one receiver hold 2.3 GiB. That is shown on the transport alone: a cluster would need over 60 GB for it.
The default `upload.max_bytes` and width give fragments of 17 MiB.

**Cause.** A fragment is one message. Each encoder bounds its own, but the transport bounded a receiver's bytes only per connection.

**Fix.** Requests above 32 MiB share 704 MiB per process, from their first frame until their handler returns. The receiver refuses one that does not fit at that frame, and discards its
other bytes. The sender aborts it, and repeats it every 250 ms for up to a minute, unless the stripe is durable without it.

A receiver that stops reading would block the other calls of that connection. Staging fragments in parts would need a second path for older holders. Neither was built.

**Cost.** Repair rebuilds a fragment that was skipped. A sender of 0.3.0 transfers all of a refused fragment, and counts it as failed. A sender that hangs amid a
fragment keeps its reservation until its connection ends, so two of them can block a holder's largest fragments.

**Tests.** `rpc.TestConcurrentLargeFragmentsStayWithinMemoryBound` (build tag `external`), `rpc.TestRequestBeyondBudgetIsRefusedUntilHandlerReturns`,
`rpc.TestDecoderDiscardsRefusedRequestsAndReleasesIncompleteOnes` and `replicate.TestEncoderRepeatsRefusedFragmentOnlyIfStripeNeedsIt`.
