# Pins and heat were lost, and `demote` could leave a pin

Independent tests of membership changes and of request histories found these.

| Symptom | Cause |
| --- | --- |
| After a crash of a region, 30 of 30 pinned videos became cold | A pin was in memory until the next heat snapshot, up to 30 minutes later |
| A returned or replaced primary had no replica | Only the acting primaries of that moment got the pin |
| Two drains left 75 of 100 pinned videos with one replica, and made watched videos cold | A former primary released its replica, and passed nothing on |
| 10 to 21 of 400 acknowledged promotions had no replica | The pin was checked in the commit vote, and not at the drop |
| With one node paused, `demote` succeeded and two thirds of the videos stayed pinned | The reset reached only the nodes that answered, once |

## Fix

- A pin is a last-writer-wins record, fsynced before the answer. A node with records compares digests with its region's candidates every 5 s, and pushes the groups that differ.
  A primary restores the replicas that its records ask for.
- A demotion of a video that was pinned or watched is such a record too. It needs two of the three candidates in each region, as a pin does, so one node sees both.
  Other demotions write no record, because an import demotes millions of videos.
- A former primary hands off the pin, the heat and the replica before its release.
- A lock per video makes the check of the pin atomic with the drop.

A record has the video's hash and bucket instead of its ID: with IDs, full tables of pins and heat would exceed the limit of the state file.
That limit also rules out a copy of each pin in the other regions, so a region that loses all three candidates' disks loses the pin.
A crash still loses the views since the last snapshot, at most a quarter of a half-life or one minute. The node then keeps its replicas for two half-lives.

Neither has a small fix, and none was coded:

- Copies of a pin in the other regions need a region in each record, a new stored format, up to three times the records, and an exchange between regions. A repeated `promote` restores the pin.
- A snapshot rewrites the state file on every volume, with up to 262,144 entries. One per minute would be 30 times the default rate, and would still lose a minute. Only an fsynced log of views loses none.

## Cost

A promotion, and the demotion of a pinned or watched video, rewrite the state file of three nodes per region. Concurrent ones share a write.
A drain copies the promoted replicas, outside `repair.bytes_per_second`. `demote` of a cold video fails while a stripe could not be verified.
There is a new stored value and a new method. The heat snapshot still has the pins, for a rollback.

## Tests

`TestPinSurvivesFaults`, `TestPinDuringReleaseKeepsReplicas`, `TestWatchedVideoKeepsReplicasAcrossMoves`, `TestDemotionReachesAbsentHolder`,
`TestDemotionFailsWithoutPinnedRegion` and `TestEndedPinStaysEndedAfterCrash`.

The two remaining losses are expected failures: `TestPinSurvivesDiskLossOfAllRegionalCandidates` and `TestViewsSinceHeatSnapshotSurviveCrash`.
