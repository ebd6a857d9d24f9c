# confirm-copies ignored a volume that opened late

**Found by** an independent review of the storage fixes, before their release.

**Symptom.** Eight copied nodes on slow disks served nothing with the ninth down, however often `confirm-copies` ran.

**Cause.** A copy is verified in full, so it joins after the node has started. Its node then stayed incomplete, exactly as for a volume that had lost records, and the command did not change that.

**Fix.** Once every late volume has joined intact and one is a copy, the mark takes a value of its own, which survives restarts and which the command removes. This also covers a node of which only the late volume is a copy.
Earlier releases read that value as the plain mark.

**Cost.** The command does not cover a volume that is still opening. The status asks for it again once the volume has joined.

**Tests.** `TestLateCopyIsReportedUntilValueIsRemoved`, `TestConfirmationCoversOnlyLateVolumesThatHaveJoined`.
