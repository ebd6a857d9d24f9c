# A verification that outlasts its lease

## Problem
A holder releases its replica only under a lease that began before the fragments were verified, and is under 10 s old. A fragment that takes longer to read, such as 358 MB on a busy hard disk, was never released.

## Options
| Option | Objection |
| --- | --- |
| A lease that grows with the video | The fault budget renews 10 s after a loss, which is a promise |
| Always verify first, and check presence under the lease | One more round to every holder for each batch |
| **The same, but only after a lease has expired** | Chosen. The usual demotion is unchanged |

The coordinator repeats the commit for new leases and votes, and asks the holders whether they still have the verified fragments.
Without that second question, the simulation releases replicas although two holders were wiped during the verification.
Damage that no read has met is not found by it. The guarantees already count such a record as lost until the scrubber finds it.
