# A recovery soon after a power loss ended its founder

**Found by** an independent test of the operator's tools, in 5 of 15 attempts with five controllers.

**Cause.** The stop of an etcd leader waits for its check of the members' versions, which asks each silent member in turn, and cannot be canceled. After 5 s the controller took the stop for a failure, and exited.

**Fix.** A stop that the process outlives may take 45 s. Only the exit keeps the limit of 5 s.

**Cost.** Such a recovery takes some seconds longer.

**Tests.** `TestRecoveryOutlastsTheStopOfALeaderWithSilentMembers`.
