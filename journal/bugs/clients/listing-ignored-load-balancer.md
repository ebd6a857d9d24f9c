# A listing ignored a load balancer beside a node's URL

**Found by** an independent test of the clients: with a working load balancer and one dead node as endpoints, `list` and `export` failed. 0.3.0 succeeded.

**Cause.** As soon as one endpoint was a node, the client used only the admin URLs of such endpoints.

**Fix.** It restricts a listing only if every endpoint is a node.

**Cost.** The URL of a removed node cannot be told from that of a failed load balancer, so with one a listing may use any node, as in 0.3.0.

**Test.** `TestListUsesEveryNodeIfOneEndpointIsALoadBalancer`.
