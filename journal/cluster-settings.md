# Changing settings without a restart

## Problem

A process read its settings once. Lowering the repair rate in an incident took a rolling restart, extrapolated to 3 hours on a large fleet,
and `status` said `HEALTHY` beside a node that had missed the edit.

## Where the values live

| Option | Assessment |
| --- | --- |
| SIGHUP rereads the file | Not built. The operator still has to reach every machine, and one that is down keeps the old value |
| A separate document in etcd | Not built. It needs its own version, distribution, file on every disk and recovery after a lost quorum |
| A section of the cluster map | Chosen. The map has all four, and a compare-and-swap for plans |

The cost is that a change needs a quorum. Release 0.4.0 refuses a map with trailing bytes, so the section exists only in format 2, and the command is refused until the upgrade is finalized.
The map holds text and does not interpret it. A later release can so add a key, which this one stores, forwards and reports as rejected.

The cluster's value overrides files, variables and flags. In the opposite order the command would silently miss every node whose file names the key, and all of a local cluster, which passes its settings as flags.
`--node` is the way to keep one node different.

## Values that depend on the machine

Addresses and paths are refused as needing a restart. Among the live keys, only the cache's size can fit one machine and exhaust another. The controllers do not know the machines,
so the receiving node asks the others before the commit. Each node repeats the check when it applies a map, because it may have been down, and falls back to the next source.
A setting that made a node fail would also remove the node through which it could be unset.

## Time to reach every node

Heartbeats announce a map within a second anyway. The receiving node also tells each process to fetch it, and waits for its answer, so that a script can rely on the value once the command returns.

These are the seconds from the start of the command to the last reachable node's log line, in three runs each. All processes shared 16 cores, with 80 ms between regions and no load.

| Case | 30 nodes | 150 nodes |
| --- | --- | --- |
| Command line | 0.51, 0.67, 0.52 | 0.99, 1.15, 0.57 |
| HTTP | 0.59, 0.57, 0.54 | 0.63, 0.79, 0.44 |
| The cache, which asks the nodes first | 0.77, 0.76, 0.76 | 1.21, 1.20, 0.80 |
| The cache, with one node paused | 1.68, 1.74, 1.55 | 1.87, 1.93, 0.94 |
| The leader's region cut off just before the first run | 3.34, 0.54, 0.68 | 3.55, 0.70, 0.57 |

The command waits up to 2 s more for silent processes, so it returned after 5.4 s in the worst run. The cut-off nodes had the values 0.2 and 0.4 s after the links were restored, in one run each.
Each request waits 1.5 s for a silent controller. So `--yes` sends one request here, where other commands send one for the plan and one to apply it.

`cluster settings` took 0.13 to 0.22 s at both sizes, and its HTTP request to the node itself 2 ms.

## Parts that could not simply take a new number

- **The cache.** Its arena and its segment size follow from the capacity. A new cache would turn every hot read into a miss on all nodes at once, also for a raise.
  So each capacity gets a new arena, and existing segments stay in theirs until they are evicted. A reduction takes the lock once per segment.
  From 4 GiB with 450,000 small chunks to 256 MiB, it took 0.23, 0.23 and 0.31 s, and a concurrent caller waited at most 5.8 ms for the lock, on a busy machine.
  Two runs of `bench`, with small and real sizes, verified every byte during 55 and 60 changes between 0 and 256 MiB.
- **The repair rate.** The first version called the limiter's `SetLimit`, on the wrong guess that only the burst needed care. The limiter repays earlier reservations at the new rate:
  after a reduction by 1,000 times, a test's 30 s of work took 6 minutes. A change now replaces the limiter.
- **The scrubber** drops its credit when the interval changes during a pass, because a short interval can have earned a whole cycle.
- **`heat.half_life`** still needs a restart. The heat tables and every tiering timer derive from it.

## Drift

Each node adds its comparable values to the report that `status` already fetches, which is 411 bytes of JSON. A digest would be smaller, but naming the key would then need a second message.

Comparing the cache between all nodes would flag every fleet with two kinds of machine, and never comparing it would miss a node whose cache is 0.
So the three keys that follow the hardware are compared between nodes of equal weight and memory. Values are compared after parsing, so `1h` equals `60min`, and an unset half-life equals its default.
Drift leaves the verdict `HEALTHY`, because otherwise every rolling change of the files would look like a fault.
