# Crashes and full disks discarded a node's state

**Found by** independent tests of storage and of the operator's tools.

**Symptom.** After two crashes just after a start, or a few restarts with one full disk, a node counted as replaced although no record was lost.
With a machine down, up to all videos were then unreadable.

**Cause.** Each volume has a copy of `STATE`. A start accepted copies at most one write apart, to detect a volume restored from a snapshot. But it adopted the newest copy without
updating the others, and a write stopped at the first full volume, so the distance grew. A crash while a volume was stalled, or during a change of the token, had the same effect, and so had a change of the token on a full disk.

**Fix.** The document lists each member with the last version that it is known to have fsynced. A copy may lag by any distance, and is refused only if it is older than that version.
A write goes to every volume, and succeeds if one takes it: the other copies list that volume, so its loss voids them too.

**Rejected.** Levelling the copies at the start needs space. Dropping the distance check would no longer detect a snapshot of one volume.

**Cost.** About 90 bytes per volume in `STATE`. Earlier releases ignore the new fields, and apply their own rule: a node that is rolled back while a copy lags counts as replaced.
If a volume leaves or joins while no volume has space for `STATE`, the node serves reads and refuses writes.

**Tests.** `TestValuesSurviveConsecutiveCrashes` crashes at every write, three starts deep. Also `TestValuesSurviveRestartsWithFullVolumes` and `TestVolumeJoinsFullVolumesAndKeepsValues`.
`TestOldCopyOfOneVolumeClearsValues` keeps the detection.
