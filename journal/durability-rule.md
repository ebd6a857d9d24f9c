# One durability rule

## Problem

An acknowledged video must survive the loss of any region plus two more machines. Uploads, stripe
commits, releases and tombstones all decide "is this enough?". Separate thresholds would each have to
be right for degraded layouts (3+3 with a region down), for several nodes on one machine, and for a
fragment that exists twice. The check runs per video.

## Options

**Count the records.** Rejected by counterexample, not built. Five replicas pass as 2+2+1 and fail as
3+2+0; nine in one region fail. Counting per region still passes two replicas that share a machine.

**Enumerate the faults.** Remove each region and each pair of machines, and count distinct fragments.
It is the definition, so it stays in the tests as the reference. Its cost is cubic in the holders.

**Bit masks.** Merge the holders into one fragment mask per machine. For each lost region, one pass
finds the fragments held by exactly one and by exactly two machines. Two machines destroy their own
fragments of the first kind, plus those of the second kind that both hold. Without duplicates that is
the two largest machines; with duplicates it needs a loop over pairs.

The shortcut of always removing the two largest machines is wrong. The worst pair can be two small
machines that share the only two copies of a fragment, while larger ones hold widely copied fragments.

| `go test -bench IsDurable ./internal/core/durability` | Enumeration | Bit masks |
| --- | --- | --- |
| 2+2+2 replicas | 436 to 565 ns | 227 to 334 ns |
| 15-of-27 stripe | 35 to 40 µs | 289 to 409 ns |

Three runs on two cores of a shared, heavily loaded AMD EPYC guest. Through `Map.IsStripeDurable`,
which also resolves slots to machines, a stripe takes 660 to 720 ns. Nothing allocates.

## Choice

Bit masks, in `durability.IsDurable`. The tests compare it with the enumeration, at the exact
threshold `k`, on every assignment of 1 fragment to 15 machines, 2 to 9 and 3 to 6 (557,056 layouts),
and on random layouts of up to 200 holders.

| Layout | Durable |
| --- | --- |
| Replicas 1+1+1, 2+1+1, 3+2+0 | no |
| Replicas 2+2+1, 3+3+0 | yes |
| 15-of-27 with 9+9+8 | yes |
| 15-of-27 with 9+8+8, or 9+9+0 | no |

So a demotion continues with one machine down, and waits with two, or with a region down.

`IsWithinFaultBudget` is the dual: holders fit the budget exactly when they are not durable as
replicas. A node that has heard from everyone except such a set has therefore heard from at least one
holder of every acknowledged tombstone. The same exhaustive test checks this equivalence.

A holder with a fragment index outside 0 to 63 is ignored instead of causing a panic. An uncounted
holder can only make the answer "not durable".
