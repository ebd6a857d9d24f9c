# The dashboard named wrong causes

An independent test in a browser found four. None of the fixes has a cost.

| Shown | Cause | Fix | Test |
| --- | --- | --- | --- |
| Fragments on a stalled disk were "missing" | The placement ignored the status of an answer | They are unreachable | `TestFragmentOnStalledDiskIsNotMissing` |
| "The region does not answer", for one node on an old map | Only the region's owner was asked | The next candidate is asked | `TestExplanationCoversRegionWhoseOwnerFails` |
| A dead fast disk was full | Both have no space available | A tier without a limit has no working disk | `overview.test.js` |
| The banner did not name a full fast disk | The tier's finding replaced the disk's | That finding names the disks | `TestFindingNamesTheDiskOfFullTier` |

A test of storage found that blocked groups gave the first step "Start ," if every node answered with a disk absent. The finding now blames the disks, whose own finding
gives the step (`TestBlockedGroupsBlameDisksIfEveryNodeAnswers`).
