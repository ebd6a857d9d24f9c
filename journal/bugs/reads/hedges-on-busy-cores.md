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

**A longer wait for large ranges was tried, and not kept.** A range of several chunks counted on a suspect holder, and on a late or slow local one, for 100 ms.
Eight runs of `TestCrossRegionTraffic` ran beside eight unchanged ones, on two cores that other tests kept busy. Cold reads sent spare shards in 2 runs instead of 5, and bursts in none instead of 1.
That is too few to show a rate, and it did not end them. A stalled local holder then cost every read 100 ms, even while it was known to be stalled: 181 to 198 ms, against a limit of 130.
`TestSlowHolderIsSkippedForItsPeriod` failed with 4 of 4 seeds. This bug and [that of a silent holder](silent-shard-holder.md) need the same margin to move in opposite directions.
