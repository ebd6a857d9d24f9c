# A stall sent the scrubber back to its start

**Found** by an independent test of storage. With a disk that stalled for 11 s of every 25, about a third of the corrupt replicas on another disk went unnoticed for 2.5 intervals.

**Cause.** A listing fails while any volume is stalled. The scrubber went on to the next group, and so reached the end. It also passed over records whose verification met a stall.

**Fix.** It keeps its cursor before the first video that it could not verify, and its credit, so it catches up afterwards.

**Cost.** The scrubber pauses during a stall, which ends or fails the volume within `repair.delay`.

**Tests.** `TestScrubVerifiesEveryRecordWithinInterval`.
