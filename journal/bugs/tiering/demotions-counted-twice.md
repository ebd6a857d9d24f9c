# `coralreel_demotions_total` counted videos twice

A fault test counted 41,611 demotions of 40,000 videos. Of racing coordinators, the one that dropped the replica in the lowest slot counts. That failed in two ways:

- Two concurrent releases on one holder both reported the drop. They now take a lock per video.
- A coordinator that started amid another's releases saw a different lowest slot. A vote now reports a release of the last 10 s that was to make the video cold.

The count is not transactional. It can miss a video whose coordinator crashes, or whose lowest replica alone is left for a second coordinator.

Test: `TestRacingCoordinatorsCountOneDemotion`.

The missed count in a race stayed open in 0.4.0. Letting the second coordinator count, when the other holders report recent releases, was tried. It passed the test, but then one
`demote` counted twice if the lowest holder's commit was 2 or 3 s late: the first attempt counted without that holder, and the retry with it. The votes do not say whether
a release was counted, and a further round for a metric was not built. Its test is `TestDemotionIsCountedIfSecondCoordinatorDropsLowestReplica`.

## The holder counts

Each coordinator sees only a part of the drops, so none can decide. The drop of the lowest replica happens once, whoever asks for it. The release now marks that replica, and its holder counts.
Its later votes say that it has counted, which is what the attempt above lacked. That needs no further message. `TestDemotionIsCountedOnceIfLowestHolderIsLate` covers the double count.
A video is still missed if that holder fails between its vote and its drop.
