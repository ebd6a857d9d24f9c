# A restarted gateway cached a deleted video

**Found by** an independent test of client histories.

**Symptom.** A holder was paused during a delete and 1,100 more. Another node restarted, read from the resumed holder, and then served the video for up to an hour, even after a second `DELETE`.

**Cause.** Nodes remember 65,536 deletions and do not forward those again, but a restarted node regained only 1,024. It so neither knew of the deletion nor heard of it later.

**Fix.** After a start or a gap, a node copies every deletion that its best source remembers, and removes those videos from its cache.
The copy is a separate set that is never announced. Appending it to the log would send 5 MB to each of 14 neighbors, and flood again whatever they had just forgotten.

**Cost.** Up to 5 MB over a bulk connection per start, and a second set of up to 65,536 IDs in memory.

**Test.** `simulation.TestRestartedGatewayGetsEveryLoggedDeletion`.
