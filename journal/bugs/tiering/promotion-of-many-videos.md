# A promotion of many videos reported healthy nodes as unreachable

In an independent test of the clients, one request for 128 videos reported up to all of them as failed, although their replicas then appeared.

The promotion saturated its own nodes, and one late ping ended the wait for all videos of a node. One timeout also covered the whole request.
A request now runs in batches of 32 MiB, one after another, and waits for a node until it is down. A promotion that meets a hung node therefore fails later.

Test: `TestPromotionWaitsForBusyPrimary`.
