# Added nodes join before they get slots

## Problem

Release 0.6.0 planned the moves to an added node and then undid some, and gave it new groups before its first start. Three kinds of unstarted node still counted as failed machines.
Four of them in each of two regions also counted as a mass failure, although they held no slot: a wiped node was still `active` after 90 s, with 50 and 53 videos degraded. It is now repaired after 8 s.

## Options

| Option | Result |
| --- | --- |
| A fifth node state | Not built. Release 0.6.0 cannot decode it, and every test of `IsServing` would change its meaning. The flag of an unregistered node already says the same. |
| Placement ignores a joining node wholly | Not built. Each node that starts takes a share of the cluster as it is then, and gives part of it to the next. By calculation, doubling 16 nodes one at a time moves 0.68 of the slots instead of 0.5. |
| The node counts toward the targets, and receives nothing | Eight nodes that joined ten in sequence took 1,830 moves for 1,440 necessary ones. The pass for indirect moves saw a deficit that no move could serve, and overfilled the others. |
| **The same, and no indirect moves while a node of the pool is joining** | Chosen. Within 10% of the necessary moves. |

## Groups

New groups must not exist before their holders run, because a listing needs a quorum of each. So the node carries the intent, and its join adds them.

| Option | Result with eight nodes added to ten |
| --- | --- |
| Add the groups at the first join | They land on the old nodes, and then move: 3,212 moves, and an old node keeps 69 slots of the existing groups against a mean of 60 |
| **The leader lets those nodes join together** | Only the necessary moves, within 10%. One that never starts delays the others by `repair.delay` |

`cluster grow` while nodes are joining defers in the same way. Acting at once took 3,291 moves for 2,592 necessary ones.

`rebuild-region` needs no intent. Its slots have no holder to stay on, so an unstarted receiver costs nothing more, and the first node to join would otherwise get a slot of every group.

## Costs

- One request that removes a node and adds another moves twice as many slots, 216 instead of 108 at width 9, because the repair no longer waits for the start. The command line makes two requests, which always did that.
- Release 0.6.0 cannot store the intent, so an addition with groups needs a finalized upgrade.
- Nodes still follow the maps that a leader of release 0.6.0 plans, in which a joining node holds groups. `ReplacedDiskID` in `localstore/registration.go` can go with that release.
