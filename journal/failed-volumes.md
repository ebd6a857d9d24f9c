# Failed and stalled volumes within the fault budget

## Problem

Two faults made videos unreadable although `degraded_videos` had been 0 when a region and two machines were lost.

1. Every start with a failed volume cleared `STATE`, so a node that had long caught up counted as missing in the tombstone quorum again.
2. A stalled volume kept its records in every inventory, for ever.

## The values belong to the members

Removing the one condition that cleared the state was not enough. A disk that failed a write usually opens again at the next start, which
changed the set of volumes and cleared the state too. It then failed again, and took with it the copies that reconciliation had moved back to it.

| Rule | Why |
| --- | --- |
| A document lists its predecessors' tokens | A volume with such a token is known to be older. It adds records and loses none, so the values stay |
| Reconciliation keeps a member's copy before a returning volume's | A repaired volume returns empty |
| The failure of an empty volume keeps the values | A commit checks the volume's health after it has updated the index, so an acknowledged record is always counted |

One case remains that no disk can know: volume A serves alone, then B, then A again. It is an old copy of the node, and the peers' sequence numbers detect it.

## Stalls

**Rejected: hiding the volume's records from the store's digests.** The tombstone quorum reads the same digests, and repair would rebuild terabytes for a stall of 4 s.
Only the answers to peers leave the records out, and they keep the tombstones.

**Failing the volume was not enough either.** The write that meets a stall is often a tombstone, and it holds the video's lock. The node could
never have pulled that tombstone again, so its group would have stayed unready.

- Rejected: revoking the locks. The blocked mutation may have committed tombstones on other volumes, and still owes their drops.
- Rejected: abandoning calls in the file system's wrapper. Pebble would reuse buffers that a blocked read still fills.
- Chosen: the store runs the system calls that it makes under a lock on another goroutine, with memory that only that call uses. The mutation itself then finishes.

**A node without a working capacity disk gives up its slots.** Rebuilding its fragments on the fast disk was rejected: they are many times
its size, and would stop uploads. Its heartbeat says that it cannot store, and the controllers treat it as silent, with their rules for mass failures.

The same applies once the records of a failed disk have filled the others. That state is kept until a volume joins, because the departing slots would free the space for their own return.

The first version left a node whose disks had all stalled refusing every upload as stale: it could not persist the map that marked it down. It now installs that map from memory, as a removed node does.

## A stalled device froze its node

Small reads were a raw `preadv2` with `RWF_NOWAIT`, on the assumption that it cannot block. A miss submits its request, and waits if the device's queue is full. Each such call kept a Go processor.
As an ordinary call it keeps only a thread. With ext4 on a loop device that answered nothing for 15 s, under 100 cold reads a second, `/healthz` now took at most 0.03 s (one run).

## Volumes that join late

A start no longer waits for a volume that is stalled, rebuilds its index or returns. An ordinary replay is still waited for, because a late volume costs a scan of all indexes.

- Rejected: counting a late member as lost. One slow fsync after a power loss would then spend a machine of the budget until the node had a quorum, which it may never get. The state
  is instead marked incomplete. The node counts again when the volume has joined intact, or when it has pulled the tombstones onto its other disks, whichever is first.
- Rejected: reconciling under the exclusive gate, as a rebuild under a running node did. That stops all writes for as long as it takes to read every duplicate. Each mutation now reconciles its own videos with the joining volume.
