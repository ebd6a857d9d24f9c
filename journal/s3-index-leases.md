# Read leases for the S3 index

## Problem

The manual admitted five ways to a stale read, and the simulation excused or omitted each:

1. An unfenced former primary served old names for about 12 s, or without limit in an isolated region.
2. A promoted standby lacked the commit that applied the last batch, and no writer repeated it within 10 s.
3. Tables were restored within a running server.
4. A gateway started within the 5 s for which a node may serve a deleted marker.
5. A batch was acknowledged although the cluster had refused the deletion of its marker.

## Options

A gateway beside a former primary receives the same answers as before the failover. So it must regularly hear from something that the new
primary's writer also passes, and that writer must wait out the interval.

| The lease comes from | Defect | Decision |
| --- | --- | --- |
| A commit on the primary | It proves nothing with asynchronous replication, or while a second standby still follows the former primary. Reads stop without a standby | Not built |
| A `HEAD` of a marker, and 5 s more of waiting | An isolated region serves a deleted video without limit, and that is where a former primary typically is | Not built |
| A quorum read of the marker's tombstone | A new request of the native API. A PostgreSQL gateway in an isolated region stops serving | **Built** |

Nodes already had that quorum read, for missed deletions. It succeeds with a region and two more machines lost, so reads remain available there.
The isolated gateway's `503` is inherent: it cannot tell whether the other regions have promoted a standby. `bucket stale` is the way to prefer availability.

What each change gains alone:

- **The quorum read** ends case 4.
- **The lease, and the takeover that outlasts it,** end case 1. They delay the first write after a failover, a restart of PostgreSQL or a rebuild by 3.3 s.
- **Waiting by key** ends case 2. Before, every read waited for up to 10 s, and then none did. Now only the keys of the inherited batch wait, without limit.
- **The table's file node in the server's identity** makes a restore of `s3_head` a change of the server (case 3). Edits of single rows remain undetectable.
- **A batch that waits for its deletion** ends case 5, and removes a special case. With a region and one of the marker's other six candidates down, writes now stop.
- **A request names its server.** The new server refuses it, so its gateway can fail it at once instead of after 15 s, and it still cannot overtake a later write.

A batch confirms its markers after the deletion, beside the upload, which takes as long as both. A busy writer retires markers faster than a remote
gateway can confirm them, so a batch that began after a lease's start also proves that lease.

## Wrong guesses

| Guess | Found by | Correction |
| --- | --- | --- |
| Two markers suffice | Walking through a former primary that is two commits ahead. It shared no marker with the standby, so both wrote for ever | Three markers |
| A takeover can start by deleting | An existing test: an outdated rehearsal of `rebuild` fenced the live database | It confirms its markers first |
| A takeover can keep the oldest marker | The simulation: a server whose takeover was interrupted shared only that one, and served a stale read | It replaces the oldest in a second step |
| A rebuild is safe beside a former primary's writer | The simulation, twice: the listing missed a segment that was acknowledged just afterwards | None. `rebuild` only reads, so that it works when deletions fail. The manual requires stopped gateways, and the simulated operator now obeys it |
| The writer's own check of the server suffices to end its term | The process test, in about 1 run of 7: that statement also waited for the silent primary, for 30 s | A poll of another server ends the term again |
| A gateway may answer `503` until somebody stops the former primary | The process test, in 1 run of 100: the paused primary answered again, and pools kept their connections to it. `SIGSTOP` does not interrupt a fork, so the test could miss a backend: 24 escaped 108 pauses that followed new connections | A process uses one host at a time, and leaves an outdated one. The test lists the backends once the postmaster has stopped |

## A hung node

With one of twelve nodes paused, writes took up to 10.2 s, before and after the leases. Each batch makes three requests that the client does not hedge, and all writes
wait for that batch. The index now repeats them after 1 s, and deletes the duplicate of an upload. The slowest write then took 1.2 s, also with a region paused.

That was chance. With four of the gateway's twelve endpoints paused, all writes later stalled for 10.2 to 11.4 s in each of three pauses, and some got `503`. The code has two such paths, and the runs did not tell them apart. The check of a marker
before each batch was hedged only once, by the client, and both of its holders can be in the paused region. Three attempts of a deletion or an upload could also all reach hung nodes.
The index now repeats that check too, and makes up to seven attempts. The client avoids a node whose health probe gets no answer, so that a repetition goes to another holder.
The slowest write of an inline object then took 1.6 to 2.9 s in six pauses, three on each engine, going by the first 15 writes of each client.
An upload whose own extent goes to a hung node still waits for the client's timeout of 10 s, for each such node. It delays no other write.

## Real processes

Three gateways, three PostgreSQL 15 servers over TCP with `ANY 1 (*)`, twelve nodes and 80 ms between regions shared four loaded cores. In two runs,
none of 11,643 checked reads was stale.

| Fault | Until each remaining gateway had acknowledged a write |
| --- | --- |
| The writer is killed or paused | 3.5 to 3.9 s |
| The primary is killed, and a standby promoted | 5.1 and 5.6 s |
| The primary and one gateway are paused, and a standby is promoted | 9.6 and 7.2 s |
| Both resume, and nobody stops that primary | 6.7 s, in the second run |
| The primary crashes and restarts | 9.8 and 7.8 s |

A single write took 0.22 s with and without the leases. On four saturated cores, three alternating runs on PostgreSQL gave 3,973 to 4,118 PUTs a second
before, and 3,476 to 3,810 after. Those builds also differed in the protocol layer and the nodes.
