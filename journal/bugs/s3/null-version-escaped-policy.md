# `?versionId=null` read past a `Deny`, and was refused to a key with every grant

**Found by** an independent test of the S3 protocol.

**Cause.** The library authorizes a request with a version by a separate action, although every object has only that version.

**Fix.** An action covers its form for a version. `TestShortcutLeavesOtherReadsTheirActions` had expected the bypass, and now expects `403`.

**Test.** `TestGrantsCoverTheNullVersion`, `TestGatewayAgreesWithReferenceEvaluator`.
