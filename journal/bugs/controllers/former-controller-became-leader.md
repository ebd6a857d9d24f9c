# A moved controller's former process kept its vote

**Found by.** An independent test of the status.

**Symptom.** A controller hung, was moved, and resumed. It voted, won an election, and then kept its replacement from joining.

**Cause.** A move only updated the peer URL of the etcd member, and a member dials its own Raft streams. The process checked its address only before it started etcd.

**Fix.** A move removes the member, so etcd refuses its ID everywhere, also if the directory was copied. The command waits for that removal. The other controllers [refuse its calls](../../fencing.md), and it stops etcd when another process answers at its address, to its own dial or to a majority of the controllers. The first version trusted only its own dial, and an independent test of fencing showed that a host name that resolves to itself defeats it.

**Cost.** A controller that moves with its directory rejoins as a learner, and cannot help to form a quorum before that.

**Limit.** A replacement under the same `peer_url` is no move, and [has its own entry](copied-controller-shared-its-vote.md).

**Tests.** `TestControllerThatWasPausedDuringItsMoveStopsVoting`, `TestControllerThatFindsItselfAtItsAddressStopsVoting`, `TestMembersFollowOnlyTheStoredMap`.
