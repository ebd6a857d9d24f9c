# One node could not compare the records of a large or busy cluster

**Found by** an independent review of the [status by records](status-by-records.md), and by a bulk load. The verdict was `UNKNOWN`, no node was safe to stop, and removals were refused:
under a saturating load, with demotions among over 50,000 hot videos, or after over 100,000 uploads in an outage.

**Cause.** The answering node compared every group itself, within 50,000 videos and 10 s for the whole cluster. A comparison took up to 21 rounds of calls,
and a timeout discarded the inspections that it had made.

## Fix

- The answering node reads the summaries, and sends each group that differs to one of its holders in the same region (`CompareGroups`). The limits are per node, so they grow with the cluster.
  A group without an upgraded holder there, and the second attempt after a failed call, stay on the answering node.
- A node inspects up to 500,000 videos with a replica. By arithmetic, 30 million hot videos on 3 × 800 nodes are 37,500 per node even if every bucket differs. No cluster of that size was run.
- A demotion between a holder's two answers repeats the cheap step, instead of listing the bucket's cold videos. One bucket with a video at risk ends the inspection of those that could only add to that count.
- If calls are slow, the rounds that only save inspections are left out. The timeout is 20 s.
- What is not compared gets a bound: a holder whose fragments differ counts as having none, and a video counts by its latest inspection.
  Differing replicas get none, because one may be a video's last.
- A removal passes if that bound leaves every video readable, even if it cannot tell whether one is at risk.

## Options that lost

| Option | Why not |
| --- | --- |
| Higher limits on the answering node | 30 million videos are 63 GB of IDs from one node |
| Set reconciliation, or finer digests | A holder would have to read its whole index for each status, or store a new format, which prevents a rollback |
| Holders in any region | One may be cut off from a region that the answering node reaches |
| Delegation alone | With calls of over a second, 2 of 4 statuses of the bulk load still ran out of time |

## Cost

One more call inside the region. A status of an overloaded cluster takes up to 20 s more than its reports instead of 10 s, and the cluster as a whole may inspect more videos for it.

## Runs

With 9 nodes, one of them dead, and 125,000 uploads since, six of six statuses were `DEGRADED`, the last ones in 0.3 s.
With 12 nodes and `bench prepare` saturating 4 cores, 10 of 11 statuses were `UNKNOWN` before. Afterwards 3 of 15 were, in two runs, each while disks stalled or requests failed.
Two were `AT RISK` with 1 and 6 videos, which were not checked against their placements. A further one took over 30 s, after which late second attempts were dropped.

## Tests

`TestStatusAssessesSaturatedBulkLoad`, `TestStatusAssessesBacklogAboveInspectionLimit`, and those of `status_delegation_test.go`.

## Open: the bound does not decide the verdict

If two holders of a group differ, and their records cannot be compared in time or within a node's limits, its videos may or may not be at risk, and the group is unassessed.
No sound verdict exists without the records, and a longer timeout would exceed that of the dashboard.
Two holders that each lack 200 of 400 videos put between 0 and 200 at risk, and their digests do not tell how many.
A shortcut was built and undone: a group of up to 1,000 videos was listed in one round and inspected in the next. In the simulation it decided that case with calls of 9 s, and the same case with 1,200 videos stayed unassessed.
A full-size group has 300,000. The shortcut also sends more data in an overload, and leaves both limits on the number of videos. Some limit must exist while a status has a deadline, and `UNKNOWN` is the safe answer beyond it.
`TestStatusAssessesGroupWhoseComparisonTimesOut` is the expected failure.
