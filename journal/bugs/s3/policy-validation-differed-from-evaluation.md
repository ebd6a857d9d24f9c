# A `Deny` was accepted and never applied, and valid policies were refused

**Found by** independent tests of the S3 gateway and of the manual: with the date `2099-01-01`, and with a repeated JSON name. `"Action": "*"`, `s3:getobject` and a single statement got `MalformedPolicy`.

**Cause.** The library's validation read no condition value but an address, and `encoding/json` keeps the last of equal names.
A statement without a principal, one for another bucket, and an operator of the wrong type were ignored in the same way.

**Fix.** [One parser](../../s3-policies.md) validates and evaluates. A stored policy that it refuses fails closed and is logged. `key grant` and `key revoke` keep the text of the other statements, because decoding them would have hidden the fault.

**Test.** `TestInvalidPolicyIsRefused`, `TestValidFormsOfAPolicyAreStoredAndApplied`, `TestInvalidStoredPolicyFailsClosed`, `FuzzParsePolicy`.
