# A rebuild never asked the previous holder of a moving slot

**Found by** an independent test of disaster recovery, in which `cluster add` after a loss beyond the fault budget once made more videos unreadable.

**Reproduction.** Twelve processes at width 4: add seven nodes, wipe seven of the old ones, and start the new ones. Every cold video had exactly enough fragments, and `explain` said so.
The videos with `503` in two attempts rose from 7 to 80 of 300 within a minute, and to 76 in a second run. With the fix there were none, in two runs.
It needs moves away from surviving nodes, which an addition after the loss [now rarely starts](../membership/removal-left-groups-blocked.md). One run at the edge of the fault budget did not show it.

**Cause.** The plan asked a slot's previous holder only together with the current one. A new holder that cannot catch up fails its reads, and so counts as slow. Asking the previous holder is then a hedge, which takes a token.
Once the retry budget was empty, the plan skipped that holder, and did not consider it again when the current one failed.

**Fix.** A joined source is also asked whenever the plan needs its parts. That covers the local holders of start shards too, which join each other in the same way.

**Cost.** None: a plan that was refused no hedge sends the same requests.

**Tests.** `TestPlanAsksPreviousHolderAfterItsHedgeWasRefused`, `TestPlanWithoutRetriesCompletesDuringMoves`. The earlier property test had neither moves nor an empty budget.
