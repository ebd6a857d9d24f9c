# A delete by ID destroyed S3 objects

A review of the manual found that only a sentence there protected the gateway's videos, which `coralreel list` prints among the others.
On real processes, the command, the admin token and the delete token each deleted an extent and a segment.

**Fix.** A node answers `409` unless the token is a gateway's, or the request has `force_s3=true`. Every command of `coralreel-s3` sends that, because some use the admin token.
`coralreel delete` checks all its IDs before it deletes any, which also protects a cluster with older nodes. A takedown has `--force-s3`.

**Cost.** `coralreel-s3 fsck` of 0.5.0 has the admin token and sends no parameter, so it deletes nothing on upgraded nodes. No request distinguishes it from `coralreel delete` of 0.5.0.

**Tests.** `TestS3VideoIsDeletedOnlyByGatewayOrByForce` and `TestDeleteRefusesS3VideosUnlessForced`.
