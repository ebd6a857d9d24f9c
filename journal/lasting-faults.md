# Testing faults that stay

## Problem

Release 0.2.0 passed every fault test, yet left videos unreadable within the fault budget. A node with a failed disk forgot at each restart
that it had caught up, and the records of a stalled disk counted as present. The tests had three gaps:

- Each round undid its faults, so no failed disk was in place when a region was lost.
- Nothing restarted the survivors, although only a starting node needs a quorum.
- Many rounds spent less than the budget, and the layouts' one machine of slack hid the rest.

`TestHistoryUnderRandomFaults` had also stopped wiping a region. Its seed was the same, but the generator drew other rounds.

## Choices

- **Structure instead of a lucky seed.** Each cycle of the checker opens with three lasting disk faults and a wiped region, which spares their nodes.
  The new decisions have their own generator, so seed 3 keeps its earlier rounds. Each seeded test names the faults that it must contain.
- **Volumes in the memory store.** Running the disk store under the simulated clock was not tried: a goroutine that waits for a mutex behind
  a stalled write stops that clock. The memory store only models the disk store's rules, so the checker has to cover the store itself.
- **The oracle judges the status.** As soon as no video is degraded, the simulation enumerates every region plus two machines over the readable records.

## On release 0.2.0

| Test | Result |
| --- | --- |
| `TestBudgetRounds`, with that release's volume rules in the memory store | 19 of 40 seeds fail: 17 with an unreadable video, 2 in the oracle |
| The checker, seed 3 | `not_repaired`: videos stay degraded for 5 minutes behind the stalled disks |
| The same with only the dead disk | 37 videos are `lost` after the survivors restart, and listing fails |

## What the new tests found

- A stalled volume blocked its node's start.
- A stalled volume that held only promoted replicas or tombstones degraded no video. It failed after the budget was spent, and its node was then a sixth
  candidate that had to catch up: 5 of 400 seeds could not list. A volume with only replicas now costs its node nothing, and
  `fault_budget_whole` is false while a disk is stalled. Seeds 1 to 440 then passed.
- Scenarios began 1 s after the start, before every group was served. Waiting for that made two of them fail in about 26 of 30 runs:
  a slot's move could end without a video that had just been acknowledged, and a paused resolver cost a cold read 474 ms.

## The bulk demotion on two cores

`TestRegionWipedDuringBulkDemotion` missed its 90 s for the first repair: 2,262 of 6,748 small videos were still degraded, and 43% of the CPU was in system calls.
Repair sent about 15 messages per video. With one message per holder and batch, its four repairs took 18, 45, 45 and 54 s on two cores that other work
also used, and the whole test 9 minutes. That is one run. No limit changed, and the test gained real-size videos.
