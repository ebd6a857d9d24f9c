# A new node was committed as a replacement

**Found by** `TestGroupOfALaterGrowthServesWhileOneAddedNodeNeverStarts`, which failed 11 of 12 runs without exact replay, and passed with its fixed seed.

**Cause.** An added node starts with a map that does not mark it as joining, while a map that does is still on its way, as release 0.6.0 can plan it.
No peer had the newer map, so the node confirmed its own, and forgot the disk ID with which it could later prove its first start. It was committed as a replacement.
With enough such holders, an empty group waited for every holder, including one that never started. No record was at risk.

**Fix.** Disks whose identity is pending keep that ID until their commit. They acknowledge nothing meanwhile. All of 12 such runs then passed.

**A wrong guess** was that the leader committed a proposal from before the registration. Voiding those left 8 of 10 runs failing.
The leader can do that, however, with the same effect. So a proposal still names the registered disk ID of its proposer's map, and a later registration voids it.

**Tests.** That one, and `TestRegistrationVoidsAnEarlierProposal`.
