# A clone of a running controller resumed as the same etcd member

**Found by** a tester of the operator's tools.

**Symptom.** A copy of the leader's data directory started with the same credentials at other addresses. `status` reported a stalled disk on another controller, and in one of seven runs the original's etcd panicked.

**Cause.** Only a join checked which process answers at the controller's address.

**Fix.** Before it resumes, a controller polls its own address in the map. While a process with its certificate and another incarnation answers, it logs that and starts no etcd member.
A failed call refuses nothing, because NAT or a proxy can keep a controller from reaching its own address.

**Cost.** An attempt to resume takes up to 1.5 s longer if packets to the controller's own address are dropped.

**Test.** `controller.TestCloneOfRunningControllerIsRefused`.

**That was not enough.** In one run of an independent review, the refused clone resumed during a restart of the original, which then panicked.

**Second fix.** The absence of an original proves nothing, so a controller now needs evidence that it is the original. Each reply to its poll says which incarnation
the responder last found at the requester's address, and it resumes only if a majority, itself included, found its own. The same test now stops the original.
A restart waits for one more poll of a peer, normally 0.5 s. A controller of release 0.4.0 sends no such evidence and counts as agreeing, so the first check stays.
