# A former leader with a stalled disk kept claiming to lead

An independent test of the operator's tools froze the leader's file system. Two controllers then claimed to lead, changes went to the frozen one, a lost quorum was not reported, and `recover` refused.

**Cause.** etcd updates its leader in the goroutine that writes its log, and that goroutine was blocked.

**Fix.** Each member makes a linearizable read every second. After 5 s without an answer it names no leader and reports a problem, and `recover` prefers another founder.

**Cost.** One Raft round trip per controller and second.

**Test.** `TestStalledLeaderNamesNoLeader`.
