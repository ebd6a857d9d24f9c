# An isolated region with most nodes recovered beside a working quorum

**Found by** an independent test of the operator's tools. One region had 9 nodes and the others 4 each. While it was cut off, the others added groups and acknowledged 20 uploads.
`cluster recover` succeeded in the isolated region. After the cut, 8 of those videos got `503`, and a listing omitted them.

**Cause.** A majority of the nodes sufficed. That excludes a second recovery, but not a quorum of the controllers among the other nodes.

**Fix.** If a majority of the controllers is unreachable, and the unreachable nodes exceed the fault budget, the command needs `--accept-minority`. Fewer nodes than that cannot acknowledge an upload.

**Cost.** A recovery after the real loss of that many nodes and controllers needs the flag too.

**Test.** `TestRecoveryRefusesWhileAnUnreachableQuorumCanAcknowledgeUploads`.
