# A move waits for a receiver that has become full (open)

A slot lists two holders, and during a move each has a part of its records. Neither remedy that fits this map was built, because each is worse than waiting:

- **Choose a third node.** The full one leaves the list, so reads no longer find its part. For a candidate slot, that may be a video's last replica.
- **Reverse the move.** The full node hands its part back and has space again. The planner keeps no state, so it chooses that node again, and the cycle can repeat without end.

A fix needs a third listed holder, or the size of each slot in the heartbeats, so that the planner chooses only a receiver with room for all its incoming slots.

**Test.** `TestMoveLeavesReceiverThatHasBecomeFull`, an expected failure.
