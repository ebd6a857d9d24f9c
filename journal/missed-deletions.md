# Nodes that may be missing deletions

## The problem

A removed node that kept running served a deleted video for minutes, with `/healthz` at 200. Its neighbors drop it from the overlay, and nothing stopped its cache.
Listing every way to miss a deletion gave six, two of which the manual had as exceptions.

| Way | Fix | Test in `simulation` |
| --- | --- | --- |
| Removed while connected | The cache is closed, misses and `/healthz` fail, and no group is ready for peers | `TestRemovedNodeStopsServing`, `TestRemovedHolderServesNoPeer` |
| Removed while paused or cut off, with the controllers down. A drained node called nobody | One ping a second to a neighbor, whose response has the map epoch | The same |
| Its senders lose their logs while it is cut off | The receiver checks its senders | `TestCacheIsPurgedAfterSendersLosePowerRightAfterDelete` |
| It restarts after the flood, and caches from a holder that lags. The holder's later announcement stops at nodes that have logged it | A restarted neighbor gets the last 1,024 deletions | `TestRestartedGatewayGetsRecentDeletions` |
| It restarts among candidates that all have an old map | It asks its whole cell | `TestRestartedCandidatesLearnOfNewerMapFromTheirCell` |
| Its machine resumes from a snapshot of its memory | A jump of the wall clock empties the cache | `TestCacheIsPurgedAfterSuspend` |

## The cache hit

| Option | Verdict |
| --- | --- |
| A serving lease that peers renew | An isolated region would stop serving, which breaks promise 5 |
| A flag that every read checks | Works, at one more load per hit |
| Close the cache | Chosen. Removal is final, a closed cache misses for good, and the code of a hit is unchanged |

## Lost logs

Senders used to persist which neighbors lagged, 250 ms after the first failed announcement. No shorter delay closes that window, so the mechanism had to go.
The costs below are arithmetic, not measurements.

| Option | Verdict |
| --- | --- |
| Persist the log before each acknowledgement | An fsync per batch on every node: up to 50 a second |
| Empty the cache whenever one sender restarts | Up to 14 cold caches per restart |
| Empty the cache after every outage | Congestion looks like an outage, and cold caches add to it. A quick power cycle is no outage |
| Heartbeats from every sender | 14 calls a second per idle node |
| The first announcement of a process makes its receiver pull from all senders, with their uptimes | Chosen. No periodic traffic, and `lagging.go` is deleted |

The receiver empties its cache if the senders that are silent or have restarted exceed the fault budget, within which the overlay delivers anyway.
`TestCacheSurvivesRestartsWithinFaultBudget` restarts a region plus two machines, and then each node, and expects no purge.
A node of 0.1.0 cannot answer the pull and counts as silent, so an upgrade causes some purges.

What remains is beyond the budget and involves no cut: the gateway and every holder that has the tombstone lose power in the 20 ms before their first announcement,
and no other node has a record of the video. A node that has too few of them as senders then keeps its cached copy. Two regions that lose power are always noticed.

### A maximum age

A popular video is never evicted, so that copy had no bound. It now has one hour, the default `max-age` of a CDN. The costs are arithmetic.

| Option | Verdict |
| --- | --- |
| A timestamp per entry, checked at each hit | A clock read per hit, and chunks cached together expire together |
| Empty the cache every hour | A cold cache every hour |
| Ask the holders about each cached video | No refetch, but one more protocol |
| Each minute, drop the videos of one of 60 hash partitions | Chosen. A hit is unchanged, and a 2 GiB cache refetches at most 0.6 MB/s |

## An old map: what cannot be closed

An acknowledged tombstone is on a durable set of candidates, so one of them is outside any region plus two machines. It has persisted the newer map, and slots never leave their cell.
A starting node therefore asks all of its cell, and reaches that node if its own map lists it. That closes the case for every slot move among known nodes.

It cannot be closed if that node joined the cluster after the starting node's map. Compare two runs, in which four candidates start, reach only each other and nodes with their own map, and reach no controller:

1. The other five, a region plus two machines, are destroyed. The map has never changed, and nothing was deleted.
2. While those nodes were stopped, new nodes joined, took their slots and acknowledged a delete. Then the other five went silent.

The disks of the four and every reply are equal in both runs, and they have no address for the new nodes. Promise 1 requires the video in run 1, after a finite wait and without controllers.
So it is served in run 2, until the first message from a new node or a controller arrives. A new node connects to its whole cell, so that takes one reconnection.

## Wrong guesses

- I expected both guards on an outdated slot list to fail their tests when removed. Neither did: the new pull delivered the deletion by another path. Both tests now fail the pull too.
