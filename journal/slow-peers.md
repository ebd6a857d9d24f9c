# The nodes' use of the latency model

## Problem

With a changing fifth of the nodes starved, cold p99 was 365 to 393 ms against a target of 200. Does feeding the model on the nodes remove the waits for the resolver, the owner and the remote holders, and at what cost in CPU time?
