# The first nodes of a wiped region exceed repair's cross-region bound

**Found by** an independent test of repair. At width 9, with the nodes of a wiped region started 5 s apart, the first moved 8.3 bytes across regions per repaired byte, where the manual says up to 7.
The whole region cost 3.9 per lost byte, against 1.6 to 2.7 if its nodes started together. 0.3.0 behaves the same.

**Cause.** Without local sources, 7 fragments of the third region cross whole, beside one partial sum. Only neighbors that are running share that transfer.

**Not fixed, and no fix was tried.** Waiting for the neighbors would delay the repair, and a second sum would need a new message.

**Fixed later** by [a sum in the third region](../../repair-traffic.md).

**Test.** `TestRepairWithoutLocalSourcesCrossesThreeFragments`.
