# One stalled drop kept a whole group from serving

**Problem.** `coralreel check --seed 106`, with five nodes per region at width 3, failed in one of two runs, and in one run of 0.4.0.
A region's disks had stalled a second before a slot moved, and the survivors then restarted. Six groups answered `503` until the disks recovered, 35 s later.

**Cause.** A drop that outlasts its slot list fences the group on its node, whose summary then has `IsStale`.
The tombstone round took that for a newer slot list, and let this one answer invalidate the quorum of all others.

**Wrong guess.** Duplicate tombstones on a volume that had returned. That scenario passed. All six groups had the moving slot in common.

| Option | Outcome |
| --- | --- |
| A new field for the fence | Holders of 0.4.0 would not send it |
| A fenced node reports an empty group | `status` and repair would take each brief fence for lost records |
| `IsStale` invalidates the quorum only if some node has a newer map | Chosen. Every response already carries its sender's epoch, and a fenced node counts as silent |

**Test.** `TestStalledDropKeepsNoRestartedHolderFromServing`.
