# An independent check of the fence, replaced disks and repair

This entry continues [the check of disk identity](independent-check-of-identity.md) with what that left out, on `ec316bed`. Its author wrote none of the code.
It read the code behind each promise, and aimed a unit test, a simulation or a cluster of 9 node processes at each doubt. It found no lost video and no wrong answer.

## Findings

| Fault | Result | Fix | Test |
| --- | --- | --- | --- |
| A former process is fenced after its node's move, and restarts while nothing runs at the new address | It served reads and passed `/healthz` for all 50 s of the run, although the manual promises `503`. It did honor a delete. By reading, it also acknowledged replicas that no peer could read | The first confirmed address is that of the bootstrap map, and no longer that of the stored map. A move updates only the new process's bootstrap map, so nothing new is stored | `TestRestartConfirmsOnlyTheAddressOfTheBootstrapMap`, `TestFormerProcessIsRefusedWhileItsReplacementIsStopped` |
| A disk is replaced with `--format-disk` while its node runs | The new disk got no copy of the map until the next epoch, and no reserve files until a restart. After the loss of the other disk, the node would start from its bootstrap map | A directory that returns has its map and its reserve written again | `TestDiskThatIsReplacedInRunningNodeGetsMapAndReserve` |
| Over two thirds of the nodes are added but not started, and all controllers restart | They committed nothing: no identity, no failure, and no join of the first added nodes | Silent joining nodes without slots are not part of the sample. Outdated controllers gain nothing, because their map from before the addition lacks those nodes too | `TestUnstartedNodesAreNotPartOfTheSample`, `TestSilentCellIsRemovedAfterRestartsOfTheControllers` |
| A node is initialized again with a clock behind that of its former disks | It answers `503` until it starts with `--replace`. The guarantees named only pins as dependent on clocks | Documented. Without a clock, such disks look like first disks that were replaced before their commit, and those must give way | `TestNodeThatIsInitializedAgainWithSlowClockCountsOnlyAfterReplace` |
| Two or more targets of a small upload are uncommitted | See below | **Open** | `TestUncommittedTargetsAddTwoRoundTripsAndOnePollToSmallUpload` |

The fix of the fence has one cost. A moved node whose `map_file` was not updated, and which cannot dial its own address, is fenced after a restart for as long as the controllers cannot resolve it.
The map store notices a replacement only if it has seen the failure. It looks at each heartbeat, and a replacement takes at least 3 s.

### Small uploads

Simulated, with a round trip of 80 ms between regions, and three uploads per case. The gateway is in the region of slots 0 to 2.

| Uncommitted slots | Duration |
| --- | --- |
| None, or one of 0, 3 and 4 | 181 to 197 ms |
| 0 and 3 | 193 to 198 ms |
| 0, 3 and 6 | 274 to 281 ms |
| 3 and 6 | 368 to 468 ms |

The ping before the ID finds the uncommitted targets, and then asks a third candidate. But the write still goes to the original targets, and only the upload's poll, every 100 ms, starts a replacement.
That poll is the 0.1 s of a local cluster. Planning the write on the candidates that answered the ping would remove it. The delay lasts only while the controllers have no quorum.

## What held

| Scenario | Runs |
| --- | --- |
| Three successive replacements, each with a lower ID than its running predecessor: each is committed, and no answer of the predecessor counts | Simulation, 6 seeds |
| A gateway of another cell, with the map from before a commit, resolves the former process while a region is down: its delete is refused | Simulation, 6 seeds |
| After `rebuild-region`, a delegate crashes or loses power at its first write, or its caller loses power or is wiped: the running holders have the original bytes within 30 s, and all have their heads in the end | Simulation at width 6, 6 seeds each |
| The same with a wrong fragment that has a valid checksum in each video | Simulation, 6 seeds |
| Zeroed and misdirected sectors of 512 bytes to 128 KiB, in four rounds on the same segments, with erasure, coalescing and crashes between them: the scrub removes every damaged record | 2,500 random cases. The test fails if the scrub ignores new damage in a segment with earlier damage, which the existing one passes |
| `--format-disk` on a working disk, the other disk, a link to it, a damaged volume, foreign files, an unlisted directory, and twice: each is refused, and no file changes. After an interrupted format it succeeds, and the node keeps its identity but no claim | Unit test |

By reading, `--format-disk` cannot tell an empty mount point from an empty disk, like `--replace`. Two of them that run at the same instant on one directory take no lock.
A new disk also does not get the reservation of a recovery in progress.

Not run: real clock offsets between processes, several cells of real processes, a crash of the node while it opens a replaced disk, a delegate on hard disks or beside full ones, and the scrub's pace over a whole interval.

## Changed tests

| Change | Judgment |
| --- | --- |
| 47 instead of 40 calls per real-size cold read | As strict. The read makes exactly 47 in 6 of 6 runs, so one more fails. The product has become more expensive, for [a recorded reason](read-ahead-and-heat.md) |
| `TestThirtyNodes`: 96 instead of 80 KiB per empty node, and 118 instead of 94 KiB of other files | As strict, by reading. The margins are still 16 KiB and 2 KiB. The test counts each of the two reserve files as 12 KiB, which is the whole increase of 24 KiB |
| 330 instead of 300 metric series | Looser, with a cause: a node now has 302, and the manual and the changelog state the new limit. The fixed series are 306 of 321, so 15 more pass unnoticed. The limit stays, because it is the documented one |
| `TestSilentCellIsRemovedAfterRestartsOfTheControllers`, changed by this check | It was `TestUnstartedCellIsRemoved...`, and expected the refusal above. It now expects working controllers before the join, and then the same refusal and removal for a cell that has joined and stopped |
