# A lost video kept moves pending, and every listing failing

**Found by** an independent test of `cluster remove --accept-data-loss`. One cold video with too few fragments left 7 moves pending, `list` failed, and `status` advised bringing back unreachable nodes, although all were removed.
Deleting the video ended it, but without a listing the operator could not find its ID.

**Cause.** The receiver of a removed node's slot ends the move when it lacks no record, and it could never rebuild that fragment. A listing counts such a slot as missing.

**Fix.** A task is *lost* if the video has no replica, no misplaced fragment and too few others, and every current or previous holder that did not answer is removed. It stays in the repair queue, but holds no move.
A move from a node that is only down still waits. If every node and disk answers, `status` now names `import` and the new runbook.

**Result.** After the loss of 12 of 18 processes at width 3, and of 12 of 24 at width 6, all moves ended within 10 s of the removal, and the listing worked. After an import, and the deletion of the other lost videos, a cluster of width 3 was `HEALTHY`.

**What failed.** The runbook first had a loop that listed every video for which `explain` gave an `unreadable_reason`, and then deleted that list. An independent test cut a region off for 8 s during the loop,
and the deletes destroyed 112 to 124 of 200 intact videos. Checking for unreachable holders would not cover a failed volume or a handoff between two answers, so the runbook has no bulk scan or delete.

**Cost.** None measured.

**Tests.** `TestMovesFromRemovedNodesEndBesideLostVideo`, `TestMoveFromNodeThatIsDownWaitsForUnreadableVideo`, and two cases of `TestDiagnose`.
