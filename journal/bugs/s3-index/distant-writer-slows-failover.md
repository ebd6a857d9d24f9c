# A writer in another region slows a failover (open)

**Found by** an independent test of the failover's fixes. With 80 ms from the former writer to the new primary, writes resumed after 13 to 18 s. With the writer beside it, they took 7 s.

**Cause.** That gateway moves to the new primary first, finds its own lease there, and runs the takeover and the pending batch with a round trip for each statement.

**Tried.** A gateway over 20 ms from a new server waited for the lease like any other. Writes resumed after 17.4 and 18.2 s, against 16.5 and 17.7 s beside it without the change.
By the code, the near gateway is still in its own stalled claim on the old primary when that wait ends. A fix needs a takeover with fewer statements, or claims that a switch of the host cancels.

**Test.** `TestDistantGatewayTakesOverWithinTheFailoverTime` is expected to fail. It covers only the round trips of the takeover.
