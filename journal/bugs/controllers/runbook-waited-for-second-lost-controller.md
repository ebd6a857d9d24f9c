# With two lost controllers, the runbook that moves the first never returned

**Found by** an independent test of the runbooks.

**Cause.** `wait_for_controllers` waited until no controller had a problem, and the runbook moves one at a time.

**Fix.** It takes the name of the controller that was added or moved, and waits for that one and a quorum.

**Cost.** None.

**Tests.** `TestWaitForOneControllerIgnoresAnotherLostOne`.
