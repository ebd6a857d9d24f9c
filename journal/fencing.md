# Fencing a former process

[The identity of the disks](disk-identity.md) has replaced this design between nodes. Controllers, and clusters whose upgrade is not finalized, still use it.

## Problem

A certificate names a member, and a machine that was moved or replaced still has it. [Such a process lost videos](bugs/membership/former-process-kept-its-standing.md).
Its own check cannot suffice, because it acts as soon as it resumes. So the others must tell it from its replacement. Rejected options were not built, and have no numbers.

| Option | Result |
| --- | --- |
| A counter per member in the map, raised by a move | It misses a machine that is replaced under its host name, which changes no map. |
| Each run, or each set of disks, registers in the map | A start would need the controllers, and a copied disk has the identity of its original. |
| A mark on the former process's disks | It misses a process that never learns of the move, and would bar disks that move to the new address later. |
| Refuse a caller only if another process is known at its address | It admits the former process whenever the replacement is stopped, which is when it does harm. |
| **The server dials the caller's address, and must find the caller** | Chosen. It stores nothing, and covers moves, replacements and copies alike. |

## Design

A pong already carried a random incarnation of the server. A connection now begins with a ping that carries the caller's, which release 0.5.0 ignores.
The first pong on any dialed connection says who runs at the peer's address. Peers in a cell dial each other anyway, so most verifications need no further handshake.
A request from another incarnation waits for a new dial. Its result holds until the address changes or another process is found there, so a later one-way cut changes nothing.

A replacement calls its whole cell, but only one controller. So a controller also verifies a caller again after 10 s of silence, and when its heartbeat says that another peer has refused it.
Four methods stay open: three that read the map or a controller's state, and `recover`, whose founder may have only outdated addresses.
A caller without an incarnation runs release 0.5.0, and is admitted until format version 3 ends its connections.

A refused node fetches the map from the refusing peer, and dials its own address. A peer's word alone is not enough: with an old map or DNS entry, it refuses the replacement too.

**Wrong guess.** The first version stopped etcd after a refusal and a failed dial of its own address. With 18 test clusters and a bulk demotion on four cores, both were timeouts, and all three controllers stopped.
Now a verification gets the grace period of any handshake, a controller stops only if another process answers, and a node takes timeouts at an unchanged address for an overload for 30 s.

**Second wrong guess.** The node's own dial was taken as proof in both directions. [It is neither](bugs/membership/own-dial-decided-the-fence.md), so a node whose heartbeats are not accepted now also asks a sample of its peers.

**Third wrong guess.** Only callers were verified. [An idle connection still led to the former process](bugs/membership/idle-connection-led-to-former-process.md), so that now expires its inbound connections.

**Fourth wrong guess.** The second until a former process meets its first refusal was taken for harmless, because repair would copy its writes. [It lost acknowledged videos](bugs/membership/former-process-acknowledged-other-cells.md),
so a node now pings its cell before it acknowledges for another cell. [It also served deleted videos](bugs/deletion/refused-process-served-deleted.md) while it waited for its fence.

## Costs and limits

- The first call between two runs that have no connection in the other direction waits three more round trips. That was not measured on a large cluster.
- A process that is not in a server's map is admitted, because a new node calls before that map arrives.
- A server whose map predates a move accepts the former process until it has the new map.
- A former node that reaches nobody serves what an isolated node serves.
- A former node that finds itself at its address never sees its replacement. If it regains the address, [its peers tell it](bugs/membership/former-process-regained-address.md).
- Two admissions from different machines suffice. Former processes on three machines of one cell, which return together, can therefore admit each other.
- A caller in the node's own cell needs no ping, because the replacement calls it. One that was itself cut off for that whole time can reach the former process until that call arrives.
