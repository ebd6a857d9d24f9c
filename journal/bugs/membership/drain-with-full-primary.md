# A drain waited for a full node outside the move

An independent review of the handoff rules found a regression against 0.3.0: a drain did not end while a primary that received no slot was full, even in another region.

A leaving primary waited until the other primary of its region had each video, and a leaving third candidate waited for all six.

Each now hands its replicas to the new holder of its own slot, so every region keeps its replica count. The cost is one more copy of a third candidate's replicas, which the new holder drops once all primaries have them.

At first the primaries still had to be durable alone, so the drain of any candidate waited while two primaries could not store a video, as in a full region.
A leaving candidate now also counts the third candidates, and asks them only if the primaries fall short. That is safe because a third candidate drops a replica only
when all six primaries have it, or its slot's new holder does. The model in `spec` checks that rule. It can cost a copy on each third candidate. A drain still waits while a region is down.

The tests are `TestDrainEndsDespiteFullPrimary` and the three `TestDrainOf*EndsDespiteFullRegion`.
