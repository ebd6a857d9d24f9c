# Drains that never ended

An independent test of membership found three triggers.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| One slow disk | Verifying a replica outlasted the lease at every attempt | The holders then confirm, under a new lease, that they still list the verified records | `TestDrainEndsDespiteSlowHolder` |
| Paused demotion | Only the demoter released the replicas of committed videos | The handoff gives them to the region's primaries, and releases its own under the usual guards | `TestDrainEndsWhileDemotionIsPaused` |
| A full receiver | The planner ranked receivers by slot counts | A node with under a tenth of the emptiest one's free space gets a slot only if no other can. Every controller polls the free space | `TestFullNodeReceivesOnlySlotsThatNoOtherCan` |

Letting the paused demoter release those replicas was rejected, because its batch also releases the other holders' replicas.

## A failed attempt

A receiver that became full during its move still kept the slot. A slot lists one previous holder. A third node would remove the receiver from
the list while it has the only copy of the fragments handed off so far, which makes those videos less durable. A second previous holder needs a new format of the map.
Reversing the move needs none, and was tried. It passed the test below, but not a model of a drain with finite disks: the handoff back frees the receiver's space, so the planner chose it again.
In 5 of 9 combinations of free space the drain had not ended after 1,000 plans and 7,029 moves, against 51 moves in the others. That is worse than waiting, so the change was discarded.
[An estimate of the slot size](full-receiver.md) later ended that cycle.
