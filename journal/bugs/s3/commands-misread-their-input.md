# Commands of `coralreel-s3` succeeded without their effect

**Found by** an independent test of the manual. `key revoke KEY BUCKET` exited with 0 for the wrong bucket, `key grant --prefix /incoming/` granted nothing useful, and `bucket redirect videos none` sent viewers to the host `none`.
`s3.toml` refused `"1GiB"` and `"3min"`, which a node accepts.

**Cause.** No check of the arguments, and separate parsers for units.

**Fix.** A revocation that finds no grant fails. A key or prefix of `key grant` and `bucket sign` may be `s3://BUCKET/KEY`, and needs that form to start with a slash. A redirect's URL needs its scheme. Settings use the nodes' parsers.

**Test.** `TestS3RevocationWithoutEffectFails`, `TestParseObjectKey`, `TestParseRedirectTarget`, `TestSettingsTakeTheUnitsOfANode`.
