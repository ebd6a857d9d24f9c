# A removal among old copies lost newer videos

**Found by** a reading of the [removal check](removal-ignored-records.md). All candidates of a group but one were restored from old copies, and the last was stopped.
`cluster remove` accepted that node, although only it had the newer videos.

**Cause.** Copies cannot catch up while a candidate is silent, so the check counted them as complete if exactly one was, to let the removal end that wait.

**Fix.** That exception is gone. No node can tell an old copy from a current one, so the operator states which it is: `confirm-copies` for current copies, after which
the removal passes, or `--accept-data-loss` for a machine whose disks are lost. The refusal names both.

**Cost.** Removing a dead machine among current copies takes one more command.

**Tests.** `TestRemovalAmongOldCopiesKeepsNewerVideo`, and the two cases on copies in `TestRemovalCheckUsesRecords`.
