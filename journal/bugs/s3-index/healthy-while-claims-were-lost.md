# Gateways passed `/_health` while no commit ended

**Found by** an independent test of the gateway. After a primary restarted without its synchronous standbys, every write failed, and two of three gateways stayed healthy.

**Cause.** A gateway detected the stall only by 4 s in one of its own statements. One gateway claimed the lease again and again, and PostgreSQL commits such a claim locally when it is canceled after 5 s.
The others began their claims 3 s after it, and lost them after 2 s.

**Fix.** A gateway also reports a stall if it loses two claims in a row, and the lease's count has risen by only one between them: the first winner never renewed it.

**Not chosen.** A limit on the age of the lease would also expire during an ordinary election among distant gateways.

**Cost.** If a winner dies within 0.5 s of its claim, a gateway that loses the next election too fails `/_health` for 13 s.

**Test.** `TestLeasesThatAreNeverRenewedFailReadiness`.
