# An export on a machine with a slow clock restored older S3 names

**Found by** an independent test of the S3 gateway. With the exporter 80 s behind, 30 of 40 objects were wrong after the import, and every command exited with 0.

**Cause.** `s3_time` was the exporter's time, and the rebuild compares it with the gateway's.

**Fix.** The export also reads the time of a node, and takes the later one. It fails if its own clock is more than 3 s ahead, because it cannot tell which of the two is right.

**What failed.** The first version read the time from a `GET /healthz`, so `export` and `fsck` failed through a draining node. It now sends `OPTIONS`.

**Not chosen.** A rebuild could select segments by the time in their IDs, which is a node's. One slow node would then make `--until` replay later changes, so that only moves the dependence to another clock.

**Cost.** One request. A gateway that is ahead of both the nodes and the exporter still shifts the restored moment back. Its journal is encrypted, so the export cannot see its time.

**Tests.** `TestS3TimeDoesNotFollowASlowExporter`, `TestClientReadsTheTimeOfADrainingNode`.
