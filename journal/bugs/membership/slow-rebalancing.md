# Rebalancing took over 100 plans

**Found by** new seeds of `TestRandomChangeSequencesKeepInvariantsAndConverge`: one case in 56,000, and later one in about 130,000, exceeded its limit of 100 plans. It was not run on real processes.

**Cause.** A node joins a machine that already holds a slot of every group, so it can gain slots only from its siblings. Both ends of a move must be on different machines, so each slot passes through a third node.
The strict pass never raises that node above its target, so it relayed one slot per plan. That one move also suppressed the indirect pass, which runs only if nothing is moving.

**Wrong guess.** The first analysis said that larger batches would give up the proof that rebalancing ends. They do not: a move from a node far above its target to one at its target still lowers the sum of squared deficits.

**Fix.** If the deficits of a machine's nodes exceed the number of groups that the machine lacks, its other nodes give their excess to third nodes at once. The next plan passes those slots on.

| | Before | After |
| --- | --- | --- |
| Plans of the two cases | Over 100 each | 3 and 6 |
| Plans of 6,000 random sequences | 9,871 | 7,190 |
| Their moves | 291,457 | 280,987 |
| Sequences with over 20 plans; the longest | 35; 58 plans | 3; 33 plans |

**Test.** `TestSlotsReachAnAddedSiblingInFewPlans`.
