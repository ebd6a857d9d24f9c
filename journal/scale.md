# What failed at 600 and 2,400 nodes

The design had run on 30 local nodes. It then ran on virtual machines: 30 nodes on 30 machines, 600 on 30, and 2,400
on 219 (sections 1 to 9), as 900 local nodes (10 to 12), and on virtual machines again (13 and 14).
[runs-scale](runs-scale.md) has the method and the results. Every figure here is one run, on hosts
that other work shared, so only large differences mean anything.

## 1. The machines

The plan was 120 machines with 20 nodes and 6 to 8 cores each. The 600-node run showed why not: a machine's traffic
passes through one single-threaded tunnel process, which took 0.85 of a core at 33,000 packets a second while two
other cores idled. The full run therefore used more and smaller machines: 219, with 4 cores and 11 nodes.

`GOMAXPROCS=1` was the other wrong guess. On 30 nodes at 60,000 reads a second:

| `GOMAXPROCS` | CPU per read | Hot p99 | Cold p99 | Peers judged unresponsive per second |
| --- | --- | --- | --- | --- |
| 1 | 213 µs | 81 ms | 975 ms | 0.5 to 1.7 |
| 2 | 240 µs | 35 ms | 299 ms | 0 |

The cause was not profiled; each fsync probably holds the only processor until the runtime takes it back. All later runs used 2.

## 2. A returning region congested the cluster for good

**Symptom.** 600 nodes served 36,000 reads a second from two regions while the third was cut off for 40 s. The cut
did little. When it healed, traffic rose sixfold and stayed there until the load ended, 40 s later.

**Cause.** A peer that recovers may have missed writes, so both sides started a round of inventory comparison. In a
cell of 200 nodes a round is about 200 calls, and rounds could be 1 s apart. They delayed pings, so more peers were
judged unresponsive, recovered, and started more rounds. Each newly silent peer also made a node ping the rest of
that region's cell. In a cell of 30 nodes, both are too small to matter. The cause was inferred from the counters and
the code; calls were not counted by method.

**Fix.** A requested round starts after a random delay of up to 100 ms for each node of the cell beyond 45, at most
20 s. A node with a group that it cannot serve yet does not wait. Region probes are limited to 20 pings a second.
Deletions still arrive at once, through their own overlay.

| In the 30 s after the heal | Before (d7772ee) | After (efb7f9e) |
| --- | --- | --- |
| Packets per second, highest 10 s (250,000 to 275,000 during the cut) | 1,431,000 | 464,000 |
| Peers judged unresponsive per second, highest 10 s | 42,900 | 869 |
| Rebuilds shed per second, highest 10 s | 7,608 | 0 |
| Failed reads in the whole run | 64,825 | 0 |

The second run also had the change of section 3, and none of the three changes was measured alone. The price is that
repair in a large cell starts up to 20 s after the event that asks for it.

## 3. Connections outside the cell

A gateway fetches a missed video from its owner, which is any node of its region. Such connections closed after a
minute without calls and were pinged every 20 s. By calculation, a gateway among 800 nodes that misses 25 times a
second would pay for a handshake on 15% of its misses, and send 36 pings a second besides. They now stay for ten
minutes, and only the cell's connections are pinged.

**Not fixed.** A region of 800 under load is still a full mesh: 2,300 connections per node. After a restart of the
whole cluster, a step to 300,000 reads a second opened 65,000 connections a second, and overloaded the machines for the
whole 90 s of that run (with section 4). A step to 150,000 cost 337 cores instead of 190 at first, and took 90 s to settle.
Routing a miss through the gateway's own cell would bound the mesh, at the price of a hop for every miss. It was not built.

## 4. The load generator doubled its own load

In that run at 300,000 reads a second, the generators sent 8.8 million hedges and 5.1 million health probes for
12 million requests. When a generator's own link is slow, every node looks silent. Load balancers have a retry budget
for this, and the generator now has one: 5% of its requests. The next run, at 240,000, sent 240,000 hedges for 4.8
million requests. A dedicated load balancer would also send fewer probes: with 800 nodes per generator, nearly every
node is "silent" when a request turns 10 ms old, so probes still added about 30% to the requests.

## 5. Every cell chose the same machine

Small rebuilds share a relay, which rotates through the cell every 64 ms. A cell lists its nodes in map order, and a
machine has one node in each cell, so the ten relays of a region were on one machine, or two adjacent ones, at every
moment. The heat aggregators, which are the first ten nodes of each cell, shared ten machines for the same reason.

| 2,400 nodes | Reads per second | Median cold read, by 10 s window |
| --- | --- | --- |
| One relay position for all cells (d78c4ac) | 240,000 | 410 ms (whole run) |
| Each cell starts at another position | 150,000 | 154, 172, 168 ms |
| No shared relay; the same run, switched while it ran | 150,000 | 125, 118 ms |

The first two rows differ in rate, so the offset's own gain is unknown. The third came later in the run than the
second, with fewer handshakes in progress. Without the relay the packet rate did not rise (1.37 to 1.44 million a
second with it, 1.26 to 1.33 without): at 250 rebuilds a second for 80 holders, a batch rarely has two reads. The relay
is now used only in cells of at most 24 nodes per region. That limit lies between the two sizes measured, 10 and 80.
The aggregators keep the offset.

## 6. A restarted machine could not finish a handshake

A machine was killed under 100,000 reads a second and restarted 20 s later. Each of its 11 nodes was being probed by
the 800 gateways of its region, every 600 ms, with up to eight overlapping dials each. Handshakes queued until they timed
out: 390,000 failed in four minutes, and most of its nodes did not answer `/metrics` within 2 s. It recovered only after the
load had left its region. Other candidates served its videos meanwhile.

The existing limit on probes was per dialing process, which does nothing for a target with 800 of them. A limit at the
target was not built, because a refused dial still costs the packets that saturated its tunnel. Instead, the next
probe of a local peer outside the cell is put off by a random time of up to 20 ms per known peer: about 10 s on average
here, and almost nothing in a small cluster. By calculation that is 80 handshakes a second per restarted node. The
cause was found after the cluster's last run, and the fix first ran at this scale in section 13.

## 7. A backlog of ten million demotions

The library was uploaded with demotion paused, at 53,000 videos a second, and then became due at once. Demotion
started at 100,000 a second, fell to 15,000, and finished in under five minutes. No video was lost. Three things
showed, and none is fixed:

- Under a backlog every holder's turn comes, and coordinators repeat each other's work. In a profile at 600 nodes, a fifth
  of the CPU time verified fragments that were already stored. (Later turns have since been [deferred](demotion-cost.md).)
- Slow machines were judged unresponsive, so stripes were committed without them, as the durability rule allows. Repair
  then rebuilt over 136,000 records, and three machines stayed overloaded after the wave. The repair limit is per
  node, so 11 nodes on one machine need it divided; the later runs set `repair.bytes_per_second=512KiB`.
- `status` reported up to 1.6 million videos at risk during the wave. It compares counts that holders report at
  different moments, and counts a slow node as lost. Whether any video was at risk was not checked independently.
  The count has since been [corrected](status.md).

## 8. Verifying ten million videos

With a region and two machines destroyed, the first `bench verify` left 0.12% of the videos unread after nine attempts
each: all were `503` from a node that was shedding. Retrying in place cannot help while the same pass keeps that node overloaded. The command now
defers such reads to a second pass with a 32nd of the concurrency. The next run deferred 1.4%, and then read every video.
Uploads were meant to continue during the destruction, but a mistake in the test script sent none.

## 9. What needed no change

Starting 2,400 nodes at once, the map's distribution, the controllers' load, `status`, and file descriptors.

## 10. 900 local nodes: too many peers

They did not start, because a cell had 75 nodes per region. [Smaller cells](cell-size.md) fixed that, and left a start of 61 s on 16 cores.

## 11. Timeouts that discarded finished work

**Symptom.** With small cells the start took 61 to 94 s, and the cluster stayed busy afterwards. Each node counted 30 failed handshakes, and
an "idle" controller used up to 29% of a core. Half of its profile was handshakes.

**Wrong guess.** Recoveries request inventory rounds, so those were blamed first. A round whose median answer took over 250 ms now puts the
next one off. The start did not get faster (72 and 94 s). The rule stays as a bound on section 2's feedback, with no measured gain.

**Cause.** After 3 s of silence a peer's connection was closed and its handshake cancelled, and probes of 4 s followed. A peer whose queue
is longer than that finishes no handshake, and each retry lengthens the queue. A controller has every node as a client, so it failed first.

**Fix.** Calls still fail after 3 s, but the connection stays open, and a handshake continues for 12 s after its dial was given up. The first
answer on either recovers the peer. New probes run beside them, because after a real cut the old connection is in TCP's backoff. They slow
to one in 3 s while the peer's kernel acknowledges bytes, which shows that the process is slow and the link is not cut.

| 900 nodes started at once on 16 cores | Before | After |
| --- | --- | --- |
| Ready after | 61, 72 and 94 s | 35 and 44 s |
| CPU time of the nodes until then | 736 and 839 s | 357 and 463 s |
| Failed handshakes per node | 25 and 32 | 0 |
| Messages a second per node, 10 to 45 s later | 10 and 22 | 3.8 and 3.9 |

## 12. The network simulator starved

On 8 cores, 900 nodes still did not start. Starting one cell at a time did not help by itself: the cluster came up, and collapsed when
the readiness probes' deletions reached every node. Linux divides busy cores equally among sessions, so the simulators had 4% of them for a
sixth of the work, and one thread waited 150 times as long as it ran. The nodes saw both other regions as cut, and spent 41% of their time
on probes. Limiting the probes of a peer whose machine still answers cut that to 14%, and the cluster stayed stuck. With one simulator for
every five nodes it started in 66 s.

**Not fixed.** A second start on 8 cores took 118 s, and the cluster stayed congested: 48 messages a second per node, and uploads were
refused. The probes of a region, which each newly silent peer triggers, allow 40 a second and are the likely cause. They have no backoff.
On 16 cores the cluster idled normally, and became unresponsive under 1,000 reads a second. That was not profiled.

## 13. 2,400 nodes again

The same number of nodes ran on 120 machines, with the changes above.

| | Cells of 80, 219 machines | Cells of 16, 120 machines |
| --- | --- | --- |
| Idle node: CPU, connections | 0.8% with scraping, 490 | 0.24% with scraping, 99 |
| A machine restarted under load serves after | over 3 minutes, at 100,000 reads/s | 18 s, at 60,000 |
| Rebuilds for a viral step | 5 | 3 |
| Hot p99 and cold p99 at 60,000 reads/s | 97 and 344 ms | 54 and 356 ms, with faults |

The two extra rebuilds had been in the region of the unresponsive machine. Gateways that disagree on whether the owner is responsive ask
different candidates, and each of those rebuilds. That is unchanged; only its trigger is gone.

Three things remain:

- **The mesh of section 3.** Gateways opened up to 19,000 connections a second, and still 2,000 after four minutes. Over that time the nodes' CPU
  for the same reads fell from 147 to 83 cores.
- **Cold p99.** With 600 nodes, whose hosts stalled for at most 14 ms, it was 135 to 148 ms. With 2,400, some machine stalled for 30 to 85 ms in
  every window, and it was 280 to 370 ms. A restarting machine raised it to 1 s: its nodes answer pings, so they get their turn as relays and are
  waited for as holders. Hedging at a multiple of the usual latency instead of after 150 ms was not built.
- `bench` reported 0 rebuilds for the viral step, probably because its first sample of 2,400 nodes came after the step. The 3 are from counters that each machine sampled.

## 14. A returning region still costs one window

With 600 nodes, the 10 s after a 40 s cut had twice the packets, a hot p99 of 122 ms and a cold p99 of 893 ms. The next window was normal,
where the earlier run at 2,400 nodes had needed four. In that window the nodes opened 2,700 connections a second, and repaired 3,000 records. A cell of 60 spreads its
rounds over only 1.5 s, although 20 nodes shared each machine. The shares of these causes were not measured.
