# The load generator's failover test failed by chance

**Found by** continuous integration: `TestFailedNodeCostsNoRequest` failed in 6 of 480 runs on busy cores.

**Causes.** The generator counted no failover if a hedge had served the request before the killed node's error arrived, so its report could omit a failed node.
And another process's mock server could get the killed mock's port, and answer in its place.

**Fix.** The generator counts each connection error after which it turns to another node. Each mock listens on its own random loopback address.

**Cost.** None. The test is unchanged.
