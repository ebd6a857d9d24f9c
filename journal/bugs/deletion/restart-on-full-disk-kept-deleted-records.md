# A restart on a full disk kept the records of deleted videos

**Found by** a tester of request histories. One disk of a node was full, videos were deleted, and the node restarted. 123 of 200 deleted videos kept their bytes beyond `delete.erase_within`, also after space was freed.
A node that was replaced later never finished catching up, because the digests counted both a commit marker and its tombstone. No deleted video was served.

**Cause.** Drops on a full disk change only the index, so the start must repeat them. Its scan took each such drop for an error, and stopped after the first group. Nothing repeated a failed scan.

**Fix.** The scan continues with the other groups. There were two twins:

- A scan that fails for another reason, such as a shortage of memory, is now repeated in the background, after 1 minute and then at doubling intervals of up to 1 hour.
- The scan of a joining volume did not see the records of unlogged drops, and ended the request for a scan, so the next restart kept them. The request now stays while any drop is unlogged.

**Cost.** A start on a full disk completes its scan, and repeats it once in the background.

**Tests.** `TestStartOnFullDiskDropsDeletedRecordsOfEveryGroup`, `TestFailedScanOfStartIsRepeated` and `TestJoinKeepsReconciliationRequestOfUnloggedDrops`. The twins were not shown on processes.
