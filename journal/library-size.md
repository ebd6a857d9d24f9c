# Costs that must not grow with the library

**Problem.** In 0.4.0, catching up on 2,000 videos took 40 times the CPU among a million videos that it took among 22,000, and a delete up to 8 times. `list` gave 10,400 IDs a second.

**Method.** `bench/library.sh` on a busy machine, with the stores in memory. Each of its nine nodes has every video. Each figure is one run, and a cell with two has two runs.

| Videos per node | 22,000 | 1 million | 10 million |
| --- | --- | --- | --- |
| Catching up on 2,000 videos, CPU-seconds of all nodes | 0.83, 1.02 | 0.93, 1.21 | 1.82 |
| 2,000 deletes and their erasure, the same | 19.6, 15.5 | 24.7, 21.5 | 79.2 |
| From a restart after a crash until every group is served | 0.8 s, 0.8 | 0.9, 0.8 | 0.8 |
| `status` | 0.35 s, 0.35 | 0.38, 0.31 | 0.30 |
| Peak memory of the restarted node | 74 MB, 76 | 168, 176 | 541 |

[Reconciliation](set-reconciliation.md) keeps the catch-up within about twice the small library's.

## Deletes among 10 million videos

The one run above cost five times the small library's, and a profile in another cluster of that size did not reproduce it. The guess was periodic work, or late erasures.
A profile of every step then found two scans of the whole index, neither of which belongs to a delete:

- **The search for missing start shards.** A new node records in its first seconds that it has none to search for. The script could kill it before that, and the generated store then
  looked like one of release 0.1.0. The search is paced at 40,000 entries a second, so it lasts over 4 minutes. The generator now writes that record.
- **The loading of locators** after a start, about 4.5 CPU-seconds per node. The script waits for that.

These runs had `LOST_REGION=west`: six nodes on two cores, with their stores on a disk. Each value is the CPU-seconds of all nodes for 2,000 deletes and the next 65 s.

| State of the nodes | 22,000 videos per node | 10 million |
| --- | --- | --- |
| Idle before the deletes, in alternating runs | 18.7, 24.4, 22.8 | 22.6, 28.0, 24.9 |
| Just started | | 56.4 |
| Just started, and searching for start shards | | 82.2 |

So a delete costs 1.1 to 1.2 times as much among 10 million videos. The search probably caused the earlier figure, but that run had no profile.
A quarter of a delete's CPU time goes to replacing the copies of the node's state file, and 5% to compaction.

## Listing

| Version | IDs a second, among 1 million | CPU-seconds of all nodes |
| --- | --- | --- |
| Pages of 1,000, as measured for 0.4.0 | 10,400 | |
| Pages of 50,000, merged as sorted lists, and batches of groups that follow the density | 68,000 | 34 |
| A holder's slices double, instead of growing by a quarter, which was 24% of the profile | 105,000 | 19 |

The machine's load differed between these runs. Among 10 million videos, whose pages need fewer round trips, the last version gave 192,000.

A part of the library is every Nth group. Ranges of groups would shift when a cluster grows, and move videos between the directories of a divided export.
The client could have skipped other parts' groups by writing cursors, but each page would then fetch up to six groups for one that it keeps.
