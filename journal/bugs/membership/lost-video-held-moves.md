# A lost video kept moves pending, and every listing failing

**Found by** an independent test of `cluster remove --accept-data-loss`. One cold video with too few fragments left 7 moves pending, `list` failed, and `status` advised bringing back unreachable nodes, although all were removed.
Deleting the video ended it, but without a listing the operator could not find its ID.

**Cause.** The receiver of a removed node's slot ends the move when it lacks no record, and it could never rebuild that fragment. A listing counts such a slot as missing.

**Fix.** A task is *lost* if the video has no replica, no misplaced fragment and too few others, and every current or previous holder that did not answer is removed. It stays in the repair queue, but holds no move.
A move from a node that is only down still waits. If every node and disk answers, `status` now names `import` and the new runbook.

**Result.** After the loss of 12 of 18 processes at width 3, and of 12 of 24 at width 6, all moves ended within 10 s of the removal, and the listing worked. After the runbook's import and deletes the first cluster was `HEALTHY`.

**Cost.** None measured.

**Tests.** `TestMovesFromRemovedNodesEndBesideLostVideo`, `TestMoveFromNodeThatIsDownWaitsForUnreadableVideo`, and two cases of `TestDiagnose`.
