# A delayed pin outlives a later demotion

**Found by** an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** A node hung for 6 s. `promote` failed, was repeated, and a later `demote` succeeded. Once the node had resumed, 11 and 13 of 24 videos were pinned again in its region.
They use fast-tier space until the pin ends, or `demote` is repeated.

**Cause.** The first pin request waited in the node's socket. The node versions a pin with the time at which it handles it, so the pin superseded the demotion's record, and spread to the other candidates.

**Open.** No fix was coded, because none is both small and safe:

- A version from the sender's clock would let a slow clock lose an acknowledged pin to an earlier demotion, which is worse.
- An age in the request omits the time in the socket.
- A lease, as in [a release](demotion-ended-later-pin.md), measures that time. It needs another round trip before each pin, and a path for older peers.

**Test.** `simulation.TestDemotionEndsEarlierPinThatArrivesLater`, an expected failure.
