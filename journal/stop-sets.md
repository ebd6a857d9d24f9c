# Machines that can stop together

## Problem

The safe-to-stop verdict holds for one machine, so a rolling restart took one round per machine: 2,400 rounds at the brief's size.
A set of machines must keep that verdict's promise: without it, every video still survives a region plus two machines. The controllers must also keep their quorum.

## Options

Only the chosen option was built. The rounds of the others are arithmetic.

| Option | Rounds for 2,400 machines | Verdict |
| --- | --- | --- |
| A whole region | 3 | Every video stays readable, but none survives the loss of another region |
| Two machines per cell, in different regions | 24 | A stripe of width 9 then has 14 fragments after the third region and two machines, and needs 15 |
| Apply the durability rule to each video without each candidate set | 48 if healthy | The target layouts have one machine of slack, so it gains only on empty groups. Every delegate would need the sets, in a new message |
| No two machines share a group | About 48 | A group has 27 of a cell's 48 nodes, and a cell has about 190 groups, so practically every pair shares one |
| **No two machines share a cell, and each is safe by itself** | 48, in a test | Chosen. It needs only the map and the existing verdicts, so it also works beside nodes of 0.4.0 |

**A set lies in one region.** Sets over three regions would take fewer gateways from each. But the deletion flood and the controllers span cells, and their tests cover a region plus two machines, not 17 machines in every region.

**All controllers of that region count as stopped.** The first idea was to match a controller's address with those of the nodes. A controller may use another name or interface of the same machine, and a missed match would end the quorum.
The price is that one failed controller of three leaves sets only in its own region.

**The partition depends on the map alone,** and unsafe machines are removed from it afterwards. A partition of only the safe machines would change between rounds, and leave the last machines scattered over many sets.

## Checks

`TestEveryVideoSurvivesFaultBudgetWithoutAnyStopSet` draws maps with up to three nodes per machine, moving slots, merged cells and empty nodes. Its oracle tries every region with every pair of machines.
It fails if only a machine's first cell counts, or if unsafe machines stay in their set. `TestControllersKeepQuorumWithoutAnyStopSet` fails if the controllers of the set's region count.

One run on 78 local processes, in two cells of width 3, had 39 sets of two machines:

- `restart_stop_sets`, with a stand-in for `ssh` that killed and restarted the node, restarted all 78 in 160 s. None of 20,197 reads and 60 uploads failed. All processes shared two busy cores, so the latencies mean nothing.
- With one set and its region's controller killed, `status` was `DEGRADED` with no video at risk, and the controllers had a leader. An upload, a demotion and a delete succeeded.
  After a second region and two machines of the third had been killed as well, all 1,020 videos read back exactly.

That run showed one mistake: the summary said "no node; or up to 2 together", because it counted the two stopped machines.
