# A copied controller shared its vote with its original

**Found by** an independent test of fencing.

**Symptom.** A controller was replaced under its `peer_url` by a process on a copy of its directory. Both processes voted under one member ID until the former one noticed a refusal, within about a second.

**Cause.** The copy's log was current, so it resumed. Raft assumes one process for each member ID.

**Fix.** The directory records the birth time of its lock file at each start of etcd. A directory with another birth time, or one that starts with `--replace`, rejoins as a learner, which removes the old ID everywhere.
It does so only if the other voters are a majority. Otherwise it resumes, so that copies of all directories still form a quorum.

**What failed.**

| Attempt | Result |
| --- | --- |
| Name the process in etcd's requests | `rafthttp` has no hook for its dialer or its headers. The one header that a member controls, `X-PeerURLs`, must equal the cluster's at a bootstrap or a join. A peer also keeps reading the stream that it once dialed to the former process |
| Name the process in the letter case of its TLS server name, and have the peer listener accept only the process at the address | It gave no quorum to a former process that its peer had rejected. But a replacement resumes once one other controller has found it. With the third controller cut off beside the former process, both pairs elected a leader in the same term, and both committed a map. Waiting for every controller would prevent that, and also every restart while one is down |
| Rejoin whenever another controller leads | A leader remains for an election timeout after its followers have stopped. Two that restart together with `--replace` would both discard their logs |
| Rejoin at every start, which would cover undetected copies | Not built. Each restart would leave two voters for seconds, and the loss of one of them would then need `cluster recover` |

**Cost.** A copied controller does not vote for the seconds of its join.

**Still open.** A block-level copy that starts without `--replace`, or a copy without which there is no quorum, still shares the ID with a running original. Neither can be told from a restart after a crash. `TestMemberThatIsNotAtItsPeerURLDoesNotVote` is the expected failure.

**Tests.** `TestCopiedControllerDoesNotResumeUnderItsMemberID`, `TestQuorumReturnsFromCopiesOfAllDirectories`, `TestChooseCopyAction`.
