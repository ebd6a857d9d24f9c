# A video was not demoted if its fragments took over 10 s to read

**Found by** an independent test of the operator's tools. At width 3, a video of 1 GiB on disks with 8 ms per operation, or one of 256 MiB with 35 ms, kept its six replicas beside its stripe.
The coordinators repeat the verification without end, and `demote` gets `503`. With 256 MiB and 20 ms it was cold after 38 s. 0.3.0 behaves the same. No data is at risk.

**Cause.** A holder drops its replica only under a lease of 10 s that precedes the read-back of the fragments. A batch shrinks after an expired lease, but not below one video.

**Release 0.4.0 left it open.** Both options would drop replicas on the strength of a read that is older than 10 s: a longer lease, or a new lease with an inspection that reads nothing.
That would weaken the promise that a video's fault budget renews 10 s after a loss.

**Fix.** [The second option](../../slow-verification.md) was built later, since its inspection finds every loss that a holder knows of.

**Test.** `TestDemotionOutlastsSlowVerification`.
