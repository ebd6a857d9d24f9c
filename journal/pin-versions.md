# One version orders `promote` and `demote`

Each candidate used to version a request itself, by the time at which it handled it, or by an estimate of its age. One request so had several versions, and each delay that the
estimate missed was a race: [a demotion ended a later pin](demotion-ended-later-pin.md), and [a pin outlived a later demotion](delayed-pin-outlives-demotion.md).

**The rule.** The coordinator gives a request one version, its own time when it takes the request. A candidate applies the highest version, and a demotion wins a tie.
No delay changes a version. The estimate of ages from leases is gone.

A wrong clock must neither lose an acknowledged pin nor make one permanent, so candidates report a higher version:

- `promote` repeats its batch once above it, while its caller waits. Any earlier request that succeeded has reached one of the two primaries.
- `demote` exceeds it only if it lies in the coordinator's future. Otherwise the pin counts as later, and `demote` fails. Exceeding it whenever the caller waits
  was considered, but a coordinator does not notice a caller that is cut off.

A demotion without a record, as in an import, leaves its version in memory for at least 10 s.

**Cost.** The order of two requests that are closer together than their coordinators' clocks differ now follows those clocks: a `demote` can fail and must be repeated, and an
interrupted request can supersede the later one. A `promote` that a `demote` overtakes twice fails. A first pin that reaches both primaries over 10 s after a demotion
in which all three candidates took part still applies. Nodes of 0.3.0 send no version, and their requests apply on arrival.

**Tests.** In `simulation`: those of the two entries above, `TestDemotionEndsEarlierPinThatIsLateAtBothPrimaries`, `TestLaterRequestSupersedesVersionOfAnyClock` and `TestConcurrentPromotionsOfOneVideoSucceed`.
`TestDemotionSucceedsWithinClockOffsetOfPin` and `TestUnrecordedDemotionEndsPinThatIsHalfAMinuteLate` are the expected failures.
