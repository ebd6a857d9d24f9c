# HAProxy repeated slow reads of nodes that answered everything

**Found by** an independent test of the proxies.

**Symptom.** With disk reads of 700 ms, the nodes got 16 to 18 more reads than the 240 that clients sent.

**Cause.** Each routed read starts its node's silence, and 150 ms of silence moved a read. On a node with only slow reads, nothing but a health check ends the silence, and those are 300 ms apart.

**Fix.** A read moves only if a health check is also 50 ms late, or if the silence exceeds 450 ms.

**Cost.** A read whose node hangs 150 to 350 ms after it has begun to work on it moved always on a busy node, and now moves only if a check has followed in time. A read that reaches a hung node moves as before.

**Test.** `TestHAProxyRepeatsNoOverlappingSlowReads`.
