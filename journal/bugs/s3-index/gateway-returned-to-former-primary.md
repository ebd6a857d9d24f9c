# A gateway switched back to the former primary

**Found by** an independent test of the failover's fixes. Writes resumed after 20 s, because a gateway forwarded one to the old server, where it waited for its timeout.

**Cause.** A stalled claim made the gateway leave the host that was active 4 s later. A poll had meanwhile moved it to the new primary.

**Fix.** It leaves only the host on which the stalled statement began.

**Cost.** None.

**Test.** `TestLateStallDoesNotReturnToTheFormerPrimary`.
