# A delayed pin outlived a later demotion

**Found by** an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** A node hung for 6 s. `promote` failed, was repeated, and a later `demote` succeeded. Once the node had resumed, 11 and 13 of 24 videos were pinned again in its region.
They use fast-tier space until the pin ends, or `demote` is repeated.

**Cause.** The first pin request waited in the node's socket. The node versions a pin with the time at which it handles it, so the pin superseded the demotion's record, and spread to the other candidates.

**Fix.** The request carries [its coordinator's version](pin-versions.md); that entry lists the cost. An age in the request would omit the time in the socket, and a lease would need another round trip.

**Test.** `simulation.TestDemotionEndsEarlierPinThatArrivesLater`.
