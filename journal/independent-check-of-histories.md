# An independent check of clients' histories

**The question.** On real processes under load and faults, does the release candidate keep its promises on blocks, retentions, play URLs, batch reads and resumable uploads, and keep the older ones meanwhile?
And does it keep them during a rebalance, which had never met the failure of a real process?

The runs need one 32-core machine for at most 25 minutes. On the shared 8-core machine, a lack of cores would look like a lack of availability.

## Method

A model that wrote none of the product extended a black-box recorder and checker from the manual alone. It is separate from `coralreel check`, and is not in this repository.
Its clients change each video concurrently, with current, outdated and no preconditions, time restores to the end of a retention, and give up after 4 s, so that late requests occur.
Resumable uploads enter at random nodes, with broken, abandoned and misplaced requests, and a fifth of their callbacks fail. Each of the 48 new rules reported a response that was falsified in a real history.

Eight histories at `4122d2b7` had 5 or 6 minutes of faults each, up to a region plus two machines plus a stop set: 266 faults and 1.06 million reads, on 12 to 36 nodes with 80 ms between regions.
Two added two cells each, and started or canceled a rebalance just before a round of faults. One added and removed nodes, and had no retention.
Up to four ran at once on 20 of the cores, at about 300 reads/s each, which is far below the peak. Six used tmpfs. No power loss was injected, and no latency limit but the 5 s of a view's start was checked.

## Faults

| Fault | Cause | Fixed in | Afterwards |
| --- | --- | --- | --- |
| **A listing of the blocked or retained videos had purged ones**, up to 4.5 minutes after the purge: 116 of 1,726 listings, in every history | A candidate reported a tombstone only beside its own record, which it soon drops. So a node that returned with an old record decided alone | `2b046afa` | 0 of 252 in three runs of 130 s, against 21 of 274 before with the same seeds |
| A resumable upload that could not reach enough holders blamed a healthy disk, in its `503` and in the log | The completion's error was wrapped as that of a file operation | `4122d2b7` | 0 of 351 refusals, against 1 of 22 in a short run before |

## Without a violation

| Promise | Checks |
| --- | --- |
| A read has exactly the uploaded bytes | 614,858 |
| Every live video reads back during the faults, and after them | 65,638 |
| A blocked, retained or purged video is not served after 5 s | 159,322 |
| The state is that of the latest requests | 76,264 |
| No purge before the end of a retention, or after a restore's `204` | 56,088 |
| An outdated precondition is refused, and no other is | 525 and 983 |
| Listings are complete | 2,690 |
| Play URLs name three machines | 64,773 |
| A started batch read is not cut off; batch reads promote nothing | 33,252; 114. Viewers' reads promoted all 29 controls |
| A resumable upload's offset never falls without a disk fault; its ID is that of its bytes; its callback arrives | 31,332; 13,551; 1,098 |
| A rebalance ends after the faults | 2. Faults met the phases `queued` 3 times, `merged` 6, `moving` 57, and a cancellation 23 |

## Other reports

None was fixed.

| Report | Count | Circumstances |
| --- | --- | --- |
| `status` counted 118 unreadable videos, and 19 blocked groups | 1 of 832 | A region and three machines, one of them safe to stop, were down, and the map changed meanwhile. No read got `503`, and all 552 audited videos read back, perhaps from caches. **Not explained** |
| `/verification` answered `503` for an intact cold video | 2 of 11,337 | Both at once on one node, while the slots of a stalled node moved. An outdated map is the likely cause |
| A play URL named a node that had been paused for 7 s | 1 of 10,927 | The asked node had been added under 2 s before |
| A delete got `503` | 3 of 27,927 | 1 s after a wiped region had restarted, while a fourth candidate was catching up too |
| A change of visibility took over 4 s | 5 of 12,448 | Four with every disk of a region slow, and one just after a link had healed |
| The first attempt of a read got `503` | 4 of 340,536 | With every disk of a region slow, and at least two more faults |
| `status` was not `healthy` 35 s after the last fault | 19 of 83 | Once two videos awaited repair. In the others the host's disk really had under a tenth free |

## Reproductions of fixed bugs

Of 130 black-box scripts, 126 passed unchanged, and none showed its bug. Many first failed in their setup, for a busy port or the host's full disk, and were run again.
Two passed after an update: one needs `upload --unverified-stream` now, and one printed the manifest of an export that had correctly failed. Two lacked ffmpeg or Go modules, and did not run.
