# Placement without per-video metadata

## Problem

Three billion videos rule out a location record per video, so an ID names a placement group and every
node must know that group's 27 holders. They have to be on distinct machines and balanced by capacity
within 5%, also in the three positions that serve hot reads. Slot `i` holds fragment `i`, so a holder
that only changes position must move its data too.

All figures are from the planner's benchmarks on two cores of a shared, heavily loaded AMD EPYC guest.
Times are single runs; the other figures are deterministic. They count slots, not stored bytes, which
assumes groups of equal size. Mixed weights are uniform from 4 to 20. Imbalance is the worst node's
deviation from its share of its region.

## Options

**Weighted rendezvous hashing** needs no stored table: a group's holders are the nine best scores in
its cell. It is in commit d1c36e2 (`internal/core/placement/rendezvous_test.go`), with the same cells and
12 groups per node.

**A stored table** is planned by the controllers and sent to the nodes.

| | Rendezvous | Table |
| --- | --- | --- |
| Imbalance, 30 equal nodes | 6.5% | 0% |
| Imbalance, 2,400 mixed nodes | 48% | 0.9% |
| Worst owner count, 2,400 mixed nodes, from a mean of 12 | off by 16 | off by 1.6 |
| Slots moved per necessary slot, one node lost | 4.8 to 5.1 | 1.00 to 1.02 |

Hashing loses twice. With 108 slots per node, sampling noise alone is far above 5%. And losing a node
shifts every lower rank, each of which is a different fragment. Hashing each position separately would
avoid the shift but not the noise; it was not built.

## Choice: the table

**New groups** use systematic sampling. Each node gets an integer quota, with at most one slot per
group for a machine. For each group, the remaining quotas are concatenated in a random order of
machines and cut at nine equal steps. A machine cannot be hit twice, and one that is needed in every
remaining group is always hit, so the quotas are met exactly even with 10 machines for 9 slots. The
random order also avoids fixed pairs of owner and second candidate. The three candidate positions then
go to the holders that lack them most.

| `go test -bench CreateMap ./internal/core/placement` | Time | Imbalance | Encoded |
| --- | --- | --- | --- |
| 30 equal nodes | 0.3 ms | 0% | 7.6 KB |
| 2,400 mixed nodes on 120 machines | 45 ms | 1.8% | 839 KB |
| 10,002 mixed nodes | 199 ms | 1.3% | 3.9 MB |

**Changes** are planned from the map alone. Slots leave failed nodes first, then draining ones; then
slots move from the largest surplus to the largest deficit while the gap exceeds 1.5 slots. Only one
candidate per group and region moves voluntarily at a time, so large changes take several rounds. A
blocked candidate move waits; substituting a fragment slot would leave new nodes without hot reads.

| `go test -bench PlanChange ./internal/core/placement`, 2,400 mixed nodes | First plan | Moves per necessary move | Final imbalance |
| --- | --- | --- | --- |
| Add one node | 13 ms | 1.00 | 1.8% |
| Drain one node | 13 ms | 1.02 | 1.8% |
| Add 10% | 65 ms | 1.00 | 2.6% |
| Double, without new groups | 462 ms | 1.00 | 4.1% |
| Rebuild a region | 37 ms | 1.00 | 1.8% |

The slowest plan, doubling 10,002 nodes, takes 1.4 s. Doubling with new groups moves no slot at all:
the new groups fill the new nodes' share, and get twice the upload weight until the next growth step.

**Cost of the table.** A 2,400-node map decodes and validates in 8 to 12 ms and allocates 3.4 MB, of
which 2.1 MB are slots. Marking a node down is a delta of 1.1 KB, applied in 4 to 5 ms with 1.0 MB;
unchanged groups share their slots with the previous map. A full map uses the delta format, from an
empty base, so there is one parser.

## Wrong guesses

- Exact quotas did not make a new map final. Rounding by machine and then by node left one gap above
  1.5 slots among 2,400 mixed nodes, so the first plan moved a slot. Creation now ends with a
  rebalancing pass, which is free while no data exists. Weights in multiples of 4 had hidden this.
- The first definition of necessary moves was each node's excess over its ideal share. It summed the
  rounding of every node in the cluster, and scored a drain at 0.04 to 0.15 of "necessary", so the
  test could not fail. It is now the net number of slots that nodes lose, with balance checked apart.

## Limits

The figures above are for cells of 80 nodes per region. New cells now have [about 16](cell-size.md).

- Nodes never change cells. At first, new cells formed only from one addition of at least 30 nodes per
  region, so many small additions grew a cell without bound. Splitting was rejected without being
  built: every group draws its holders from the whole cell, so about half of all slots would move.
  Additions beyond 100 now start a new cell, which moves nothing. The price is that up to 9 nodes per
  region store nothing until the tenth arrives, and that additions to one region alone stay idle.
- Upload weights do not follow measured free space.
- Balance is per cell: a drain loads only its own cell, by about 1.3% at 80 nodes.
- A node of a third of the mean weight owns about 4 groups, so one owner slot is 25% of its share.
