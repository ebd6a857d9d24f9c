# Gateways passed `/_health` while no commit ended

**Found by** an independent test of the gateway. After a primary restarted without its synchronous standbys, every write failed, and two of three gateways stayed healthy.

**Cause.** A gateway detected the stall only by 4 s in one of its own statements. One gateway claimed the lease again and again, and PostgreSQL commits such a claim locally when it is canceled after 5 s.
The others began their claims 3 s after it, and lost them after 2 s.

**Fix.** A gateway also reports a stall if its polls have seen two leases in a row expire and be replaced, with no renewal between them. The next renewal ends that.

**What failed.** The first fix counted a gateway's own lost claims. A test of it found that a gateway over 200 ms from the primary never gets to claim.
A limit on the age of the lease was not built, because it would also expire during an ordinary election among distant gateways.

**Cost.** If a winner dies within 0.5 s of its claim, every gateway fails `/_health` from the next claim until its first renewal.

**Test.** `TestLeasesThatAreNeverRenewedFailReadiness`.
