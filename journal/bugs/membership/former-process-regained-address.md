# A former process that regained its address counted as synced

**Found by** a review of [fencing](../../fencing.md).

**Symptom.** A node was replaced under its host name while its process kept running, cut off or with a name that resolved to itself. When the address led to it again, it served,
and counted toward read quorums without the tombstones that its replacement had acknowledged.

**Cause.** Only a process that met its replacement at the address knew of it. The peers' [disk sequences](../../old-disks.md) did not help, for two reasons.
The former process raised its number to the wall clock in every round, also without any answer, and so passed the replacement's. And a node asked for its peers' observations only at its start.

**Fix.** The number jumps to the wall clock only when a process has caught up, and then rises by one per round, which is a thousand times slower. Each answer to a round or a lookup carries the highest number that the peer has seen of the caller.
A higher one than its own makes the caller a replacement in every group, and voids its cache and its running lookups. Its peers discount it until then. No flag is needed.

**Cost.** One integer in two responses. A peer of release 0.5.0 does not send it, and a former process of that release still passes its replacement.
The process serves like an isolated node until its first such answer. If no reachable peer has seen the replacement, it is [an undetectable old disk](../../old-disks.md#what-cannot-be-detected).

**Test.** `TestFormerProcessThatRegainsItsAddressCatchesUpBeforeItCounts`.
