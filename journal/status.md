# Counting the videos at risk

During a wave of ten million demotions, `status` reported up to 1.6 million videos at risk ([scale](scale.md)). It
compares digests that holders report at different moments, so the question was whether the videos or the count were wrong.

## Reproduction

30 local nodes on 4 cores of a shared AMD EPYC guest, with `heat.half_life=1s`. 60,000 small videos were uploaded with demotion
paused. It was then resumed, and `status` was called in a loop until the wave ended. Each row is one run.

| Code | Largest `at_risk_videos` | Largest `videos` |
| --- | --- | --- |
| Before | 470 | 60,474 |
| With the first three fixes below | 0 | 60,000 |
| With all four | 0 | 60,000 |

No node was unreachable, and no record was repaired during a wave. Before the fixes, the excess of `videos` over 60,000 was within 4 of the count at risk, so
videos were being counted in both tiers.

The simulation gave the independent answer, because its oracle reads every disk after every write. With one candidate's
commits delayed by 1 s, the old `status` reported 87 of 150 videos at risk, and the oracle none. The run at 2,400 nodes cannot be
checked afterwards. Its figure is consistent with these causes, and its slow machines add the third one.

## Causes

| Cause | Fix |
| --- | --- |
| A candidate that had not received a mark still listed the video as hot, so the five others seemed to lack a replica | Compare the videos with a replica or a mark. A demotion does not change that set |
| Marks read late exceeded fragments read early. Taking the best of three rounds does not help while every round is skewed | Expect a video only if a holder had it in every round, and count it as missing only if the slot lacked it in every round |
| A node that was silent for 300 ms counted as lost. Two such holders put a whole group at risk | Wait until the transport declares the node down. A paused node now delays `status` by about 3 s |
| Found on the way: the previous holder of a moving slot was not asked, so adding two nodes gave `AT RISK` | Add its records to the slot's, for the risk only |

## The opposite error

Comparing across rounds lets new videos hide missing ones: a slot that lacks 3 fragments and gains 50 looks complete. A unit test found a second
case in the first version, in which a third candidate's new marks counted as replicas. Two checks prevent these. A difference of digests that is equal in every round is real, and a slot cannot hold more hot videos than it has replicas.
A shortfall that changes between rounds can still be missed while the group is busy.

## Not built

Digests do not show whether two holders lack the same videos. Status assumes that they do, which overstates the risk after stripes were
committed without different slow holders, until repair has filled them. Listing the IDs would be exact, but it costs 78 bytes per video and holder
in each affected group, on a cluster that is overloaded at that moment.

## A loss right after an upload

`TestBudgetRounds` failed once at seed 20: two holders lost a volume 0.5 s after an upload, and `degraded_videos` was 0, because summaries leave out videos under a second old.
Counting those always would report every upload in progress. A holder now says when it has lost records, or started, within that second, and only then do they count.
