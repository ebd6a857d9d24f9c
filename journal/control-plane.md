# Control plane

The controllers hold one value, the cluster map. The hard parts are what happens when they lose it, and telling a dead node from a blind leader.
Figures are from a 32-core guest that other work shared; [runs-operations](runs-operations.md#controllers) has the table and the commands.
Options marked "not built" were rejected by reasoning or by reading the library's source, and have no numbers.

## Embedding etcd

Peer connections must leave from `network.source_address`. The plan was `embed.StartEtcd` with `PeerTLSInfo.LocalAddr`.
In 3.7.4, `StartEtcd` overwrites that field with an address inferred from the advertised URL, and never infers a loopback one.
So the controller calls `etcdserver.NewServer` and serves the peer handler itself, which also drops the client listener.

Each change writes the complete map under one key, with a compare-and-swap on a second key that holds the epoch.
A log of deltas (not built) would write less, but needs its own snapshots and compaction. A map of 10,002 nodes is 4.1 MB, above etcd's
default limit of 1.5 MiB, so the limit is 9 MiB, Raft keeps few entries, and the history is compacted every 8 revisions.
That size is tested on a single member only; its commit time over 80 ms links is not measured.
A controller polls its own member ten times a second instead of watching it, because a watch can hang in a partition.

## Distribution

Heartbeat replies carry the epoch, and a node that is behind fetches deltas. That bounds propagation by one heartbeat interval plus a few round trips:
0.2 to 0.9 s were measured on 30 nodes. Long polling (not built) would save that second and hold a goroutine per node.
Messages are JSON: a heartbeat is `{"epoch":N}` and costs the controller 1.5 to 1.7 µs without the transport (`BenchmarkHeartbeat`, three runs), so a binary codec would gain nothing.
An idle controller uses 2.9 to 3.7% of a core with 30 nodes. That was not profiled.

## Dead node or blind leader

"Time since the last heartbeat" is wrong whenever the leader could not have received one: after its election, after a pause, when the node's controller died, or across a cut.
With `repair.delay` at a few seconds, each of these would reassign healthy nodes. Storing heartbeat times in etcd (not built) fixes only the first, and costs a write per second.

The leader instead polls every controller for a bit set of responsive nodes, and adds to a node's silence only the intervals in which the set of answering controllers was stable.
A controller that the leader has not polled says so in its heartbeat replies, and its nodes move on to the next. That is what makes one cut link harmless:
without it, a region's nodes would keep reporting to a healthy controller that the leader cannot hear.
With `repair.delay=3s`, a 14 s cut of one of the leader's links, a 14 s isolation of its region, a 10 s pause of the leader, and the loss of one of nine controllers each left the epoch unchanged.

The mass-failure thresholds (3 machines and 20%, or half of a region) are judgement, not measurement. They apply per region,
because with one region down, uploads need all three candidates in the other two, and a dead candidate there is urgent.

## Empty and old disks

A Raft member that has forgotten an acknowledged entry can elect a leader without it, and etcd panics when the leader's commit index exceeds its log.

| Option | Result |
| --- | --- |
| Rejoin as a new member on every restart (not built) | Always safe, but each restart leaves two voters for the 3 s that a rejoin takes, and a fault then costs the quorum. |
| Compare the log with the leader's progress record | etcd does not export it per server. |
| Ask the other controllers how far the log had reached | Chosen. The leader adds its commit index at the moment when it noticed the stop, which covers entries after the last report. |

If no witness remembers, as after a restart of all controllers, an old log goes unnoticed. Two more guards cover that.
A hook on etcd's panic invalidates the log, so the next start rejoins; with an overwritten database, the first start panicked and the second voted after 3.7 s.
And no controller commits anything while a node or controller reports a newer epoch than etcd holds, nor before a third of the nodes in two regions have reported at all.

Two first attempts failed in the three-controller tests (both are in the commit "Add the controller process"):

- Joining through any controller that knew a leader. When the wiped controller had been that leader, the follower forwarded the request to it, and the join stalled for its 8 s timeout. Only the leader is asked now.
- Trusting etcd's learner flag. A joining member lists itself as a voter until it has applied the log, so the status showed three voters while there were two, and stopping one more lost the quorum.

## Lost quorum

Restoring an etcd snapshot or forcing a new cluster (not built) needs a surviving disk, which may be older than what the nodes have acted on. The nodes' newest map needs none.

One controller founds a single-member etcd cluster, and the others enter by the same path as after a lost disk. A new three-member cluster (not built) would need two live controllers,
and a wiped one could not tell whether it had already voted in it. Generations are dealt to the controllers in turn, like ballot numbers, so two concurrent recoveries never
publish different maps under one epoch. This matters because a delta identifies its base by epoch alone: a first test assumed that a diverged base would be detected, and it was not.

The founder checks for itself that the quorum is lost or outdated. It first relied on a flag that only the leader keeps current, and as a follower it refused a necessary recovery; a test on an overloaded machine showed that.

Every group's version is set to the new epoch. An unreachable node may hold a later map of the old generation; this way it never sees a version decrease.

Joiners race: each one's view of the members must match at its start. With eight joining at once some had to retry, and all voted after 10.8 s; with two, after 2.5 s.

## Idle CPU
An idle controller used about 3% of a core. `perf` put 43% of the samples in the kernel's context switch
and 32% under the Go runtime's monitor thread: the cost is waking up, not work. Three timers went: the
100 ms poll of etcd became a watch with a 1 s poll behind it, the 200 ms check for newer maps became an
event, and etcd commits its database every second instead of every 100 ms. They were measured only
together. In three alternating runs with 30 nodes on a shared machine, 2.5, 3.1 and 3.1% became 2.4, 2.5
and 2.7%. Raft's 100 ms tick and heartbeats, the nodes' heartbeats and the polls remain; slowing them
would slow failure detection.

They were slowed later, because controllers count against reads per core. Heartbeats and polls now leave on a tick of the wall
clock, so that a controller handles them in one wake-up. Raft ticks every 250 ms, and elects after 1.5 to 3 s instead of 1 to 2 s; no read or
upload waits for that. Measured together, in single runs that did not alternate, a controller of 30 nodes went from 1.9% to 1.5 and 1.6%.
Among 300 nodes it went from 3.7% to 2.3%. The aim was a half; what remains was not profiled.
