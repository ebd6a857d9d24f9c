# Changing addresses, weights and controllers

## Problem

`init` fixed every address, every weight and the set of controllers. A renumbered node had to be drained and replaced, and a controller without a DNS name could never move.
The map already had all these fields, so its encoding did not change. Rejected options were not built, and have no numbers.

## Two memberships

The controllers are listed in the map and in etcd's own membership, and no transaction covers both.

| Option | Result |
| --- | --- |
| The command changes etcd, and then the map | An interruption leaves a voter that no node knows, and only the operator can finish the change. |
| States such as "joining" and "leaving" in the map | A new encoding, for what etcd's learner flag already records. |
| **The command commits the map, and the leader makes etcd follow** | Chosen. An added controller uses the path of a lost disk, so the only new steps are `RemoveMember` and `UpdateMember`. |

A change is allowed if the unchanged, running voters are a majority of etcd's present voters. So the affected controller may stop at any moment, and a removed leader needs no handover.
The rule counts etcd's voters, and not the map's controllers, because after a recovery one voter must be able to move two lost ones.

**Wrong guess.** The first version returned from a removal as soon as the map was committed, since the leader follows within 0.5 s. The test with real processes stopped the removed controller,
saw three healthy ones, and stopped one of them 14 ms after the command. etcd still had four voters, and the quorum was lost until that one returned.
Now a controller reports a problem while etcd counts a removed voter, and the command waits for a leader without it.

A running member keeps its Raft streams when its peer URL changes, so three mistyped moves could all succeed and fail together at the next restart.
A move therefore needs a stopped controller. A node need not be stopped if it answers at the new address, which allows a change from IP addresses to DNS names without a restart.

**Another wrong guess.** A node that does not answer may only be paused or cut off. When it returned after its move, it was still a gateway, and counted its own replica toward an upload, where no peer could find it.
A node whose address changes now calls the new one, and if another process answers, it refuses requests as a removed node does. It does not exit, because its service would restart it.
The check was not made at every start, and guarded only clients' requests. [Fencing](fencing.md) has replaced it.

## Certificates

Peer certificates name processes, not hosts, so a move needs no new one. Only a node's HTTP certificate names its host, and `init --update` reissues it.

etcd's `AllowedCNs` is fixed at the start, so it would refuse an added controller. Restarting every member after each change would cost an election.
The listener now checks a client's name against the current map. etcd builds its dialer's TLS configuration itself, with no such hook, so a controller that dials a peer URL
now accepts any process certificate of the cluster there, and formerly only a controller's. A node could already submit changes and supply maps.

## Limits that remain

Recoveries divide the generations by the founder's index in its list of controllers. Two recoveries that know nothing of each other, from maps with different lists, can choose the same generation.
A hash of the name would need many more generations, and an epoch must stay below 2^53 for JSON clients. The manual states the rule that avoids this.

If every controller loses its address at once, no node can deliver the command. At least one must get its former address back.

## Checks

`TestProcessesMoveAndWeightsChange` runs every command on real processes. The scenarios of `TestClusterScenarios` replace the leader, and move controllers with their disks and after a recovery.

Two random runs of about 150 steps in all added, moved, removed and killed controllers, and killed the leader during 40% of the commands. They found two faults:

- A controller was removed while it was stopped, and added again with its old directory after all its peers had changed. No peer in its log could tell etcd of the removal, so it never voted.
  The leader's poll replies now list the member IDs, and a controller that is missing there rejoins after 10 s without a leader.
- For up to a second after an addition, other nodes reported only the former controllers, all healthy, so a script stopped one too early. A node now fetches the newer map before it answers.

After both fixes, three such runs of about 230 steps in all found no further fault.
In a single run, a cluster of release 0.4.0 refused the commands before the upgrade and before its finalization, and its controllers were upgraded, and one rolled back, one at a time.
