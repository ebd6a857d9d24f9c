# Busy cores made cold reads hedge healthy holders

**Found by** chance failures of `TestCrossRegionTraffic` on two busy cores, also with release 0.3.0.

**Symptom.** A burst sent 0.78 to 1.07 bytes per byte across regions instead of 0.58, or rebuilt a video twice in one region.

**Cause.** A region's first reply raises the latency limit of a rebuild's other requests, so that a common delay marks no holder as slow.
A resolver that holds a fragment gets that reply from itself, at once, so its region's limit did not rise. Traces showed healthy neighbors marked slow, which lasts up to 10 s.
Each range then fetched a spare remote shard, and the node asked a second candidate, which named a second resolver.

**Fix.** The first reply of another node sets the limit. With three copies of the test on two cores of an overloaded machine, 14 of 30 runs failed before, and 3 of 30 after.

**Cost.** If every other local holder is slow, the hedge comes later, as it did for a resolver without a fragment.

**Remaining.** A node that gets no core for over 30 ms misses a ping, and cannot be told from a paused one. Reads then hedge it, which caused two of those three failures.
The third was a [replica that outlasted its demotion](../tiering/demote-skipped-recovered-holder.md). With both fixes 4 of 24 such runs still failed, each with a second resolver in one region.

**Test.** `chunkfetch.TestLatencyLimitFollowsFirstReplyOfAnotherNode`.
The second resolver has [its own fix](second-resolver.md).
