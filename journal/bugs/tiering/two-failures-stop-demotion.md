# Two failed machines stop the demotion of their shared groups

**Found by** the analysis of [the cluster's limits](../../../docs/scaling.md#limits). The videos keep their replicas until a machine returns, or `repair.delay` ends.

**Cause.** A stripe has one machine of slack. At width 9 a rebuild needs 15 fragments. With two holders missing, the loss of a region that has neither of them, plus two machines, leaves 14.

A release on those holders would break the durability promise, so the missing fragments need other machines.
Moving the slots is what `repair.delay` postpones, because it rebuilds all data of a machine that usually returns. `cluster remove`, or a shorter delay, moves them sooner.

**Attempt: surrogate holders.** The coordinator stored each missing fragment on the next three holders of its region, and the release counted those copies. With fewer, the loss of two machines can take all of them together with their own fragments.
A read also asked the surrogates of each unresponsive holder. The existing handoff of misplaced fragments delivered the copies once a holder returned. In the simulation, at width 3:

| Scenario after the demotion | Result |
| --- | --- |
| One or both machines return | The copies are handed off, and every invariant holds |
| A further region and two further machines fail | The video is readable |
| Two surrogates are drained | The drain waits, because they cannot hand the copies to the stopped holders. Without surrogate copies it ends |
| A surrogate loses its copy | Repair does not restore it, because it compares only each slot's own fragment. The stripe is then below the promise until the machine returns |

It was undone. The last row needs an inventory of the copies, and the third a handoff between surrogates. A read would also have to ask the surrogates of a holder that has returned but lacks its fragment, which changes every cold read.
Without those, the attempt trades replicas that stay for at most `repair.delay`, 15 minutes by default, for a less durable video.

**Outcome.** It is a limit that the guarantees state, and `TestDemotionContinuesWithTwoHoldersDown` remains its expected failure. The controllers now mark one of the two machines down after a fifth of `repair.delay`,
but not within a minute (`liveness.TestGroupThatLacksTwoMachinesLosesOneOfThemEarly`).
