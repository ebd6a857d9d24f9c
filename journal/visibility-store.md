# How the register of blocks is stored and served

[The design](blocking.md) assumed that the register could be saved like the pins, and left its HTTP form open. These are the decisions that building it took.

## A value file can silently become older

A save of a value file succeeds once one volume has it, and a start skips a damaged file. For pins an older version is safe. A candidate that has lost a vote, and still claims to be synced, breaks every quorum.
This came from reading the store, before any test had failed.

| Option | Result |
| --- | --- |
| Rely on the pull after each start | The node counts toward its own quorum and others' meanwhile. With a region and one more machine silent, a read quorum misses a record |
| Chain the levels by generation | It finds a missing upper level, but not the loss of the latest write |
| Store the records in the blob store's log | A new kind of record in replay, compaction and the index. Too large a change for a table that is usually empty |
| **Write the files' generations to the state file after each save** | Chosen. The store voids that value together with the claim to be synced. It costs a second sequential write per save, which concurrent votes share |

A value has at most 64 MiB, which is 497,000 records. Merges must never be refused, so the last level has four files, and prepares stop at about a quarter of what those hold.
The limit is per node. Restored and unblocked videos keep their records for good, so a cluster that hides millions of videos needs the third option.

## Who counts for a purge

The model's `PurgeCountsOnlySynced` would make every delete wait for the candidates that are catching up, and deletes are already refused too often during an outage.
Without the guard only a status is wrong: a restore gets `204`, and the video stays erased. So only a purge under a retention uses it, through its own method, and a default delete sends the messages of release 0.6.0.

## Votes after a restart

A restarted node cannot rule out that its disks are a snapshot from just before a vote. So it votes only after a round that began 5 s after its start, and whose quorum holds without itself.
Disks on which no process has caught up yet are exempt, because a new cluster would otherwise refuse its first requests.

One case is weaker than the model. A node that has lost a vote may be synced for tombstones before those 5 s have passed, and then counts in other nodes' rounds and in lookups.
Missing the record through that takes the loss, a restart and a catch-up within one phase of 4 s, with the four other voters silent. Delaying the whole catch-up would slow every replacement.

## Clocks

"The latest of the regions' medians" lets one machine decide if it is its region's only voter, as in a durable set of 2+2+1. A clock that is years ahead would then keep a video for years.
So a region needs two voters to start a retention, and the median of two is the earlier one. Every durable set has two such regions.

A phase ends at its quorum, except an expiry's prepare, which gives the other voters a grace period. Otherwise the two nearest regions would always decide, and one that is behind would postpone the expiry indefinitely.

## The precondition

`If-Match` on a delete already meant the tag of the video's bytes, so the state's tag has the prefix `state-`. Reading it before each delete would add a round trip to every one.
A video without a record has `"state-0"`, and a `412` returns the current tag, so a client sends that first. A purge cannot evaluate the tag, and ignores it.

## Measurements

These are single runs of local clusters with a round trip of 80 ms, on a machine with 8 cores and a load average above 15.

| Case | Time |
| --- | --- |
| A block or a restorable delete, with the announcement after the accept | 0.26 to 0.28 s |
| The same, with the announcement after the first vote | 0.21 to 0.22 s |
| A delete of a purged video, which needs one round trip | 0.09 s |
| 10,001 restores in batches of 1,000, after a region and two of 12 nodes were wiped and those two were restarted (`TestTenThousandDeletesAreUndoneAfterLossOfRegionAndTwoMachines`) | 9.1 s and 9.9 s, including the catch-up of the two |
