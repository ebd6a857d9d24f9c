# When a node counts without having pulled from a quorum

## Problem

A *synced* candidate claims every tombstone that was acknowledged from its slot. A node normally earns that by pulling from a quorum of synced candidates, or from all nine.
So nine unsynced candidates and one dead machine [blocked a group](bugs/deletion/intact-nodes-count-as-unsynced.md), also if nothing had been lost.
The quorum rule is unchanged. Three proofs now give a node the claim directly, and none rests on a peer's silence.

## The disks are intact

`STATE` names each member volume by a digest of its secret, with the last version of `STATE` that it has fsynced. A volume that was merely slow at the start already suspended the claims, instead of deleting them.
Now every volume that fails to open does. The claims return only if that volume joins with at least that version, of the same history, and with a whole log. A start with the volume present makes the same checks.
Meanwhile the node counts only in groups that it has pulled again. Once those are all of its groups, it stops relying on the volume, and also distrusts its map, of which that volume may have a newer one.

The [fix that was undone](bugs/deletion/overflowed-tombstones.md) let claims count while a volume was absent. This one never does.

## The node is new

Empty disks under a format permit are the same bytes for a new node and for one that has lost everything, and both start with the map that added the node. Only a witness can tell them apart.

1. A map that gives a new group to a node that it adds, or to a silent one whose slots are all still moving to it, marks the node as unregistered. So do [most other additions](bugs/membership/unstarted-node-takes-candidate-slots.md). Under such a map the node acknowledges no record, and serves no group.
2. Empty disks draw a random ID, and the heartbeat carries it. The leader clears the mark and records the first ID that it sees, in one change of the map.
3. Disks that find their own ID there existed before any later map without the mark. So, by 1, no earlier disks of the node have acknowledged a record of the new groups, and it counts in those at once. With any other ID it counts as replaced.

A loss of records or a copy discards the ID. A recovery of the controllers clears every mark without an ID, because an unreachable map may have registered the node.

| Rejected | Reason |
| --- | --- |
| A group is new if all holders but one are empty | Eight wiped nodes look the same. The listing would omit, as complete, the videos of the ninth, and a stale cache would pass its lookup |
| No peer remembers a disk sequence of the node | In a new cell, those peers are the nodes in question |
| Register without the refusal of rule 1 | A node that ran while the controllers were down, and then lost its disks, would pass for new |
| Register before the process listens | A replacement has the same first map, so it could not start without controllers. It now learns from any peer's map that it is not new |

The price is that such a node needs the controllers once, at its first start. Gateways choose other groups until then. The nodes of a cluster's first map are not marked, because it starts without controllers.

## The group is new

If a change removes every node that can have a record of a group, the planner creates the group again: no previous holders, and a new creation epoch. Its first holders count at once.
They used to reach the same state once all nine had answered, since removed holders are never asked.

**Wrong guess.** That alone failed its test. A node recognized itself as a first holder only in the very map that created the group, and the mark-down of the dead machine had replaced that map before any node fetched it.
The map now lists the slots that have not moved since. Groups of the first map omit that list, because all their first holders start with that map.

## What stays blocked

A volume that does not return, and a copied directory, prove nothing: the same bytes exist in a run with a delete. See [absent volumes](bugs/deletion/quorum-of-absent-volumes.md) and [copies](copied-directories.md).
