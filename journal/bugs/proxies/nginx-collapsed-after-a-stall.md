# A stall of 200 ms made nginx late for tens of seconds

**Found by** an independent test of the proxies.

**Symptom.** With TLS nodes and 500 hot reads a second, one pause of the nodes took nginx from a fifth of its core to all of it. Almost no read was in time for 20 s or more.
In an overload, nginx also multiplied the nodes' requests, and sent four fifths of the reads to other regions.

**Cause.** Each read followed a health check with a timeout of 25 ms. A late check closed its connection, the next one needed a handshake within that time, and a read tried up to 15 of them.
The discarded handshakes delayed the event loop, so that further ones were late.

**Fix.** nginx no longer reaches a node: [it runs in front of HAProxy](../../nginx-in-front-of-haproxy.md), which has the costs.
Under the same load and pause, every read was in time from the next second on, and both proxies together took 31% of a core.

**Tests.** `TestNginxKeepsALateHandshake`, `TestNginxAddsNoWorkToAnOverload` and `TestRoutesRefusesAConfigurationOfNginx`. No test of a proxy replaces a timeout or a limit of its routing any more.
