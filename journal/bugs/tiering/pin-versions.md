# One version orders `promote` and `demote`

Each candidate used to version a request itself, by the time at which it handled it, or by an estimate of its age. One request so had several versions, and each delay that the
estimate missed was a race: [a demotion ended a later pin](demotion-ended-later-pin.md), and [a pin outlived a later demotion](delayed-pin-outlives-demotion.md).

**The rule.** The coordinator gives a request one version, before it changes anything. A candidate applies the highest version, and a demotion wins a tie.
No delay changes a version. The estimate of ages from leases is gone.

It proposes its own time to the video's nine candidates. Each keeps the highest proposal in memory, and reports the highest version that it knew before. The coordinator waits for five answers,
and 250 ms for the rest. If one is not below its proposal, it reserves the next version in a second round. With fewer answers it proceeds after at most 2 s per round, so `promote` needs no more nodes than before.

**What failed.** The first version was the coordinator's time, raised later if a candidate had a higher one. An independent review of tiering showed that a coordinator cannot tell a clock offset from a later request by then:
[a delayed promotion won](delayed-promotion-overrode-later-request.md), an offset of 10 ms failed a `demote`, and one of 1 s let an interrupted `demote` end a pin that was set 10 s later.
Reading the stored versions without reserving would give an interrupted request and its successor the same version.

A demotion without a record, as in an import, leaves its version in memory for at least 10 s.

**Cost.** Each request, including the demotion of each imported video, takes one or two more round trips across regions, with nine small calls each. A `promote` that a `demote` overtakes fails.
A first pin that reaches both primaries over 10 s after a demotion
in which all three candidates took part still applies. Nodes of 0.3.0 send no version, and their requests apply on arrival.

**Open.** Reservations are not durable. If five candidates lack a version that is still ahead of the coordinator's clock, and those that have it are slow, the later request loses: `demote` fails, and
`promote` fails or leaves the earlier duration. Waiting for every region would let one cut link delay the pins of the others, and let a delayed request override a later one.

**Tests.** In `simulation`: those of the two entries above, `TestDemotionEndsEarlierPinThatIsLateAtBothPrimaries`, `TestLaterRequestSupersedesVersionOfAnyClock` and `TestConcurrentPromotionsOfOneVideoSucceed`.
`TestDemotionSucceedsWithinClockOffsetOfPin` and `TestInterruptedDemotionKeepsLaterPinAtAnyClockOffset` cover clock offsets.
`TestDemotionExceedsVersionThatOnlySlowRegionKnows` and `TestUnrecordedDemotionEndsPinThatIsHalfAMinuteLate` are the expected failures.

[Replicated records](../../replicated-pins.md) have since replaced the reservations, and ended both failures.
