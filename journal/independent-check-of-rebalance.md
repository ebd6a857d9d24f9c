# An independent check of the rebalance

A model that had not written [the rebalance](growth.md) read the code behind its promises, and aimed faults at it. All results are from the simulation and from unit tests.
It found no lost video, no hidden video that was served within the fault budget, and no false verdict of `status`.

## Faults

Each test failed before its fix.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| `remove` accepted a down node that may have had the last replicas of a moved group, while that group's new cell was silent | It assessed only the node's own cell | The map marks each group that an exchange has moved, and a down node affects all those | `TestRemovalOfDownNodeAssessesGroupsThatLeftItsCell` |
| A queued exchange started although its receiver no longer had the space | Only the command checked that. Uploads, or the drain of another cell, which chooses the emptiest one, can take it later | The exchange waits before its merge and before its moves, and says why | `TestExchangeWaitsWhileItsReceiverLacksSpace` |
| A new cell's gateways got a share of 0.8% instead of 25%, and so kept all their uploads, beyond the upload limit | The leader compared a sample of up to 5,000 uploads per cell, from before the cell existed, with the new map | The sample restarts when cells or groups are added | `TestUploadsBeforeACellFormsDoNotSetItsGatewayWeight` |
| A failed tus request showed a path of the node's disk | Every error's text was the response's detail | The log has the text of a file operation's error, and the client a fixed one | `TestNoResponseHasAPathOfTheNode` |

For the removal, assessing every group that has ever moved a slot would have needed no mark. But an outage in one cell would then block the removal of a dead node in any other, also in a cluster that never rebalanced.

The gateway weights fit the ratio of 2.1 that [the run on processes](growth.md#on-processes) measured: a cell with a weight of 36% that also keeps its own quarter gets up to 52%. That run was not repeated.
A cell whose nodes start long after their addition still keeps its own uploads until the leader has counted about 20 of them.

## Suspicions that needed no change

**A former holder returns after its group was abandoned.** `remove --accept-data-loss` of a receiver starts its groups again as empty. That only spares their new holders the first quorum.
The returning node hands off its replicas and tombstones all the same (`TestFormerHolderReturnsAfterTheReceiverIsAbandoned`). It lacks the deletes and blocks of its absence, which were lost with the receiver. No rule of the planner can restore those, so the manual says it.

**Records other than bytes cross with their slots.** Blocks and retentions from each phase hold after a power loss of all nodes, and at a holder that was down throughout. Such a holder undoes no restore, and pins and heads arrive. See `exchange_records_test.go`.
Resumable uploads belong to a node and not to a group, so an exchange does not touch them.

## Growth by nodes that join one by one: confirmed, not fixed

Eight nodes per region join ten, with `--grow`. About 1,440 moves are necessary.

| Groups are added | One node is late | All join one by one | And were marked down before |
| --- | --- | --- | --- |
| **At the first join, for all nodes, as now** | 1,467 | 2,513 | 3,213 |
| At each join, for the nodes that have joined | 1,470 | 1,977 | 2,510 |
| At the last join | 1,440 | 1,440 | Not run |

Of the 2,513 moves, 1,423 are of existing groups. The others are of groups that have only the uploads since the first join. And nodes join one by one only if they start more than `repair.delay` apart.
The last option gives a cell no groups while one node never starts, and moves old slots to nodes that could have filled with new groups. The second saves a fifth of the moves of a rare case, and only young slots.
So the planner is unchanged. `TestNodesThatBringGroupsOneByOneMoveNoExistingSlotTwice` restores the case, with the old bound on the existing groups only. An old node then keeps 72 of their slots, against a mean of 60.

## Other changes, by reading only

| Change | Finding |
| --- | --- |
| One heat aggregator per cell | A report is a call, so a silent aggregator is pinged after 200 ms and skipped 280 ms later. Its cell loses the heat of one or two intervals in that region. Its test has only an aggregator that is already down |
| The same beside release 0.6.0 | The message is unchanged. Either release relays toward the video's cell, and a new node never relays within its own, so there is no cycle |
| Deferred pings | A dead peer sends nothing, so it is found as before. One stalled connection to a running peer is pinged at most 540 ms later |
| No ping of a region that is calling | A cut in one direction is found once TCP has stopped the other, which takes about one retransmission timeout more |
| Upload redraws and preconnects | At most four draws are rejected, and at most three cells dialed. Neither affects durability |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestNodeThatWasReplacedUnderItsAddressStopsServing` | Stricter: any answer but `503` now fails it, also before an exit |
| `TestOldDiskKeepsTheRevealedID` | As strict. A deleted ID now gets `404`, and the test also requires that no bytes remain |
| The page cache of `harddisk_test.go` | As strict. A viewer no longer waits for a queued read of repair, as in the real queue, and no longer gains from a finished one |
| `TestImportIntoGrownClusterUsesEveryCell` | **Another claim.** It now rebalances first. An import alone still fills the oldest cells, which the manual says and no test asserts |
| `TestUploadWeightsFollowFreeSpace` | As strict. One share follows the upload limit, and a case without the limit was added |
| `checkMove` | Stricter about sides. It skips only the exact reversal of a move to an active node of the group's side |
| `spec/cells` | Stricter: three routes and four guards, for the rule that the product really has |
| `TestShardReadOnLoopKeepsTheGuardsOfAJob` | Stricter: it expects literal values |
