# What a node costs among 48 and among 900 nodes

## Problem

Among 900 local nodes of 0.4.0, one had 1,944 connections and 2,022 goroutines. The [event loops](sockets-on-loops.md) removed the goroutines, but a node still had 191 connections among 48 nodes, and 926 among 300.
The target was a CPU time per read among 900 nodes within 1.25 times that among 48, at the same rate per node, and no storm of connections after a restart.

## Which connections those were

The first three rows are calculated from the code, for 300 nodes. The last is the remainder. In a partial listing of the sockets, four fifths of the peers in other regions had been idle since the library's preparation.

| Connections, in both directions | Count | Grows with |
| --- | --- | --- |
| The cell: one for requests and one for bulk transfers, each way | About 195 | Nothing |
| The rest of the region, for cache misses | About 165 | The region |
| A controller and the deletion overlay | About 15 | Nothing |
| Other cells in other regions | About 550 | The cluster |

The last kind came from `bench prepare`, which sends each demotion to a random node. That node dials the video's candidates in three regions, and kept the connections for ten minutes. Deletes and `explain` do the same in production.

**Wrong guess:** uploads. With the weights of a new map none leaves its cell, at 99 to 2,400 nodes. Once the weights follow the free space, however, a cell with a surplus sent uploads to every cell with a deficit.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Beyond the 64 most recently used, a connection of the last kind closes after 20 idle seconds. Connections per node among 300, one run each | 926 | 489 |
| The same runs: CPU per read, and private memory | 771 µs, 82 MiB | 805 µs, 80 MiB |
| Surpluses and deficits are matched as intervals of one axis. Pairs of cells that exchange uploads, in a test with 50 unequal cells | 624 | Under 50 |
| `status` looks for a majority of slow reports only for a node that one report names. The answering node's time for 2,400 generated reports, three runs | 456, 575, 580 ms | 260, 332, 314 ms |

So the limit saves descriptors, and no measurable CPU time. It costs a handshake, which is two more round trips, for a delete that reaches another cell after its connections have closed.
It is no hard limit: a node that calls the whole cluster every 20 s stays connected to all of it.

## Not built

| Option | Why not, by reasoning |
| --- | --- |
| Bound the region's connections by a relay in the gateway's cell | Each miss would cross the network and TLS twice |
| Apply the limit of 64 to them | Among 800 nodes, nine misses of ten would pay a handshake |
| Free the receive buffer of an idle connection | It is a private field of `crypto/tls`. One heap profile had 7 MB of such buffers for about 900 connections |
| Queue the dials that misses cause after a restart | The reads would wait in that queue instead, and dials to a dead machine would block it |

An idle connection therefore has no goroutine and no timer in the process, but keeps that buffer and the kernel's keep-alive timer.

## Results

`bench/fleet.sh` ran the small mix at 12 reads/s per node, for 30 s after a warm-up of 100 s. The generator and the network simulators shared the nodes' cores, and no run was steady.
The 900 nodes and the first row ran on one idle 32-core guest, and the second row on another. No read failed.

| Nodes; cores | Runs | CPU per read | Connections | Goroutines | Private memory | CPU per node in the 10 s after the load | `status` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48; 12 | 1 | 1,420 µs | 191 | 296 | 89 MiB | 0.55% | 0.2 s |
| 48; 2 | 3 | 1,254 to 1,287 µs | 191 | 139 to 160 | 71 to 85 MiB | 0.53% | 0.3 to 0.5 s |
| 900; 32 | 1 | 1,241 µs | 878 | 121 | 94 MiB | 0.67% | 1.1 s |

**The ratio is 0.97 at about equal nodes per core.** Background work is a large part of a read's cost at this low rate, and the 900 nodes had no room for more: they missed the latency limits, with a hot p99 of up to 229 ms, while the generator lagged by 148 ms.
One of the three runs on two cores missed them too. [The run on 2,400 nodes](runs-fleet.md) has a realistic rate, but no small cluster beside it.

**A restart still causes a short burst.** 300 nodes on 16 cores were restarted, and got 25 reads/s each at once. They opened 160 connections each within that load. No read and no handshake failed, but the generator lagged by 1.8 s and cold p99 was 2.0 s.
The window from 10 s on had a hot p99 of 17 ms. Local nodes do not dial their region in the background, so this is the case of a load that returns at once.
The restart of the 900 nodes was not measured, because the run's time limit ended it.

**Wrong guess:** that `bench prepare --demote policy` avoids the connections of the last kind. It asks a random node for each video's placement, which dials all 27 holders. Among 900 nodes that confirmed 400 videos a second, and took the time meant for the restart.
The script now polls `status`.

## Two open reports about `status`

- A cluster mixed with 0.4.0 had once been `DEGRADED` without a fault in 5 of 28 samples. That did not recur: on 12 nodes, half of each release, all 372 samples under the small mix and all 150 under uploads of up to 3 MB and deletes were `HEALTHY`. Its cause is unknown.
- With a node paused 70 to 230 ms into the collection, under those uploads, eight statuses of the upgraded cluster took 3.3 to 6.3 s. [That issue](bugs/status/pause-during-status.md) stays open.
