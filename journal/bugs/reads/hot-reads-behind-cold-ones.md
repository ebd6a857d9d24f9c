# Hot reads queued behind cold reads, and behind other clients

**Found by** an independent stress test, and a code review.

**Symptom.** 400 clients read cold ranges through one node over full links. A cold video then got 20 views a second. All failed, and it was never promoted.
In a package test, 400 downloads at 14 Mbit/s delayed other reads of replicas by up to 177 ms.

| Cause | Fix |
| --- | --- |
| A gateway's later readers joined the first one's fetch. The candidate never counted them, and they waited at that fetch's priority | After 200 ms behind a cold fetch, a reader starts its own, which the others join. The resolver still coalesces them |
| A popular video waited for the same memory as cold ones | It has its own part of the budget, with the videos that are fetched from remote replicas |
| At the resolver it queued among the started cold reads | It has its own window. A queued rebuild moves there when a hot read joins it |
| A stream kept its unit of the budget while it wrote to its client | The unit moves to the part that nobody waits for. If that is full, the chunk is sent from the cache |

Releasing the unit after the fetch also ends that wait, but leaves 256 KiB per connection outside every budget.

**Cost.** Two more bounds of 64 MiB. While the budget is full, a first read counts as a hit for the cache's eviction.
A hot rebuild still shares a link with the bytes already on it. A node without a cache keeps the unit until the client takes the chunk or stalls.

**Tests.** `simulation.TestPopularColdVideoPassesQueuedColdReads` and `TestReplicaReadDoesNotWaitForOtherClients`.
