# A node is its disks

## Problem

A replacement changed nothing in the map, so each peer's DNS decided which process was the node. [Four corrections](fencing.md) added dial-backs and votes, and release 0.6.0 still failed three ways:

| Fault | Result within the fault budget |
| --- | --- |
| One other region resolves the former machine, and the third is down | 23 and 25 of 60 acknowledged videos lost |
| The same, for deletes | 20 of 20 deleted videos served again by a healthy cluster |
| Its own region resolves it, and the peers that had met the replacement restart | 12 of 12 uploads lost |

Each correction inferred one fact from the opinions of peers. Those live in memory, and can disagree for as long as DNS does.

## Options

| Option | Result |
| --- | --- |
| A fifth vote, such as one per region | Not built. With a region down, the two that remain can disagree, and nothing breaks the tie. |
| Register every run in the map | Not built. A restart would need the controllers. |
| A lease from the controllers | Not built. Writes would stop with them. |
| The caller compares an identity in each response | Not built. It costs bytes in every call, and misses the calls that a process makes to itself. |
| **The map names the disks, and the receiver checks itself** | Chosen. Each call already carries the epoch, and the receiver already installs that map before it answers. |

The earlier rejection of a registration gave two reasons: starts would need controllers, and a copy has the identity of its original. Only replacements need them, and those count as lost anyway. A copy is already detected, so it can draw a new identity.

## Design

A replacement is a slot move to the same node. Its commit raises the version of the node's groups, and it withdraws every claim when it sees that map.
A write that the former disks helped to acknowledge was planned under the old version. Every read quorum has one of its other holders, which has either stored it before it answers the replacement, or refuses it as stale.

`spec/identity` was written first. The design held in all 9,258,958 states with two replacements, and each of ten guards has a counterexample of 2 to 12 steps. One replacement has 28,870 states, which CI runs.

| Question | Decision | Reason |
| --- | --- | --- |
| Which of two processes wins? | A proposal names the commit that it replaces. Disks that have seen their own commit never propose against a later one | Otherwise two processes that reach different controllers take turns |
| May any process with the certificate take over? | A controller still dials the address before it accepts a heartbeat | A copy that is started by mistake must not supersede a healthy node |
| How do existing nodes get an identity? | They draw one at their first start, and the leader adds it from a heartbeat after the finalization, without a catch-up | Making all nodes unsynced at once would need all nine candidates of every group. A node that is down gets it when it returns, by the same path |
| Why does the finalization raise every group's version? | A replacement may start with a bootstrap map of version 3, under which it counts | Its peers then refuse what it planned under that map |
| What if a recovery loses a commit? | The disks store the epoch of their commit, and propose again under a map that predates it | They would otherwise take the former disks for their successor |
| Where is the identity stored? | In a value that outlasts the loss of a volume | The first draft kept it with the slots' state, which a failed disk clears. A restart would then have needed the controllers |
| What does a superseded process do? | It closes its transport | While it answers pings, peers with an outdated entry keep choosing it as a target, and never dial again |

## Wrong guesses

- **Refusing an uncommitted node's writes and inspections.** Its own repair uses both, so it would not be refilled without a controller. It now stores, and answers `StatusUncommitted`, which only callers that locate records accept.
- **Starting the refill at once.** The commit came in the middle of the first page, and its new version discarded the most urgent tasks: 32 of 200 were done when the first ordinary fragment was written. The backfill now waits up to 3 s for the commit.
- **Counting a pending commit among the unready groups.** A script that waits for `unready_groups` to reach 0 then hung without controllers. It is now a finding of its own.
- **Letting an uncommitted node stage uploads.** With a region down, the gateway then issued an ID that it could neither make durable nor delete, and answered `504`. The node now refuses chunks and the ping before the ID.
- **Leaving the disk sequences alone.** Without dial-backs both processes reach their peers, and each took the other's number for proof of its own age. Only the disks in the map now raise it. A snapshot that is proved old draws a new identity, which also covers most clones.

An independent test of the first version found more:

| Finding | Fix |
| --- | --- |
| `--replace` kept the identity if a formatted disk remained. With the capacity disk in a new machine and the former one running on its fast disk, 10 of 30 uploads were lost | `--replace` always draws one. `--format-disk` replaces one disk and keeps it |
| With the vote left to the controllers, a failure of their DNS fenced all nine nodes | Only a controller that finds another process counts against a node that has not moved |
| A replacement or first process that was never committed superseded its own committed successor, through one controller with an outdated entry | It gives way to disks that were drawn later and committed while it waited |
| A crash in a copy's first start erased the evidence of the copy in 4 of 6 attempts | The same write records it |
| A restored cluster with one node down made 172 commits in 30 s | A process replaces its identity once |
| An uncommitted forwarder failed the step of its whole region, which doubled the time of an upload | It checks only the slot list |

## Results

| Check | Release 0.6.0 | Now |
| --- | --- | --- |
| 60 uploads through the region with the outdated entry, with a region down | 23 to 25 lost | All refused, because only five candidates count |
| 20 deletes likewise | 20 undone | All refused |
| The restart of the peers | 12 of 12 lost | All refused (`TestFormerProcessAcknowledgesNoUploadAfterItsPeersHaveRestarted`) |

A cache hit runs no new instruction: a superseded process closes its cache, as a removed one does. A request between nodes that runs on a worker loads two more pointers, and the first call on a connection no longer waits for a dial.

## Limits, and what remains

- A block-level clone that no peer can date has the identity of its original. So has a machine that got some of another's disks and starts without `--replace`.
- A lookup in which the gateway and all four candidates predate the commit can miss a delete, as with any old map.
- Before the finalization, addresses decide as in release 0.6.0, with its three faults. If two sets of disks of one node run at the finalization and neither was a replacement under this release, the first heartbeat wins.
- Once the minimum format version is 4, delete `transport/peer/verification.go`, `deletion/refusal.go` with `freshness`'s refusals, the nodes in `membership`'s `samplePeers`, and `transport/rpc/expiry.go`.
  They run only for a node without an identity. Deleting them earlier would make a rolling upgrade lose videos that release 0.6.0 keeps.

## A fault in the second fix

`TestFormerProcessIsRefusedWhileItsReplacementIsStopped` then failed in one run of two. A process that was paused during its move learned its new address while its last heartbeat, from before the pause, still counted as accepted.
That confirmed the new address, so the controllers' refusals never fenced it. Now only a call after the move confirms an address. `TestHeartbeatBeforeAMoveConfirmsNoNewAddress` fails without that.
