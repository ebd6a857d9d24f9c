# Any 503 passed for the same cluster key

An independent test of backups found by reading that an export took a `503` as proof that the cluster had authenticated an ID.
A proxy, or a node at its connection limit, sends it for any ID. The export then wrote another cluster's files into the directory.

**Fix.** After a `503`, the export asks for the video's confirmation, which succeeds for a lost video too, but only under the right key.
It checks the first listed tombstone in the same way, because the admin endpoints may belong to another cluster than the public ones.

**Cost.** If every sampled video is unavailable and its group has no quorum, the export fails before its listing would.

**Tests.** `TestExportOfAnotherClusterKeyChangesNothing` and `TestExportRefusesTombstonesOfAnotherClusterKey`.
