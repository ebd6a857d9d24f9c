# A clone of a running controller resumed as the same etcd member

**Found by** a tester of the operator's tools.

**Symptom.** A copy of the leader's data directory started with the same credentials at other addresses. `status` reported a stalled disk on another controller, and in one of seven runs the original's etcd panicked.

**Cause.** Only a join checked which process answers at the controller's address.

**Fix.** Before it resumes, a controller polls its own address in the map. While a process with its certificate and another incarnation answers, it logs that and starts no etcd member.
A failed call refuses nothing, because NAT or a proxy can keep a controller from reaching its own address. So a clone still resumes if it cannot reach the original at its start.

**Cost.** An attempt to resume takes up to 1.5 s longer if packets to the controller's own address are dropped.

**Test.** `controller.TestCloneOfRunningControllerIsRefused`.

**Open.** In one run of an independent review, the refused clone resumed during a restart of the original, which then panicked. It started again once the clone was stopped. That case has no fix and no test.
