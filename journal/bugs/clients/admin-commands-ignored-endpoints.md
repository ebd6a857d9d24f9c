# Admin commands asked an isolated node instead of the given ones

An independent test of the clients isolated the first region, and passed only nodes of another in `--endpoint`. `promote` failed, `explain` called a readable video unreadable, and `status` said `UNKNOWN`.

**Cause.** Discovery replaced the given endpoints by all nodes in the map's order, and the first that answered was used.

**Fix.** The given nodes come first, then the rest of their regions. It costs nothing.
An endpoint that is no node's URL, such as a load balancer's, at first still got the map's order. Discovery now names the node that answers, which ranks like a given one.

**Tests.** `TestAdminCommandsPreferTheGivenNodes` and `TestAdminCommandsPreferNodeBehindLoadBalancer`.
