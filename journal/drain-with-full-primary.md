# A drain waited for a full node outside the move

An independent review of the handoff rules found a regression against 0.3.0: a drain did not end while a primary that received no slot was full, even in another region.

A leaving primary waited until the other primary of its region had each video, and a leaving third candidate waited for all six.

Each now hands its replicas to the new holder of its own slot, so every region keeps its replica count. The primaries must still be durable alone,
so a third candidate's drain waits while two primaries lack a video. The cost is one more copy of a third candidate's replicas, which the new holder drops once all primaries have them.

The test is `TestDrainEndsDespiteFullPrimary`. The remaining wait is open, and its expected failure is `TestDrainOfThirdCandidateEndsDespiteFullRegion`.
