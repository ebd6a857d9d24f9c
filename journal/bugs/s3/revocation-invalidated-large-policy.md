# A revocation ended every other key's access to a bucket

**Found by** an independent test of the fixes to the S3 gateway.

**Cause.** An edit of a policy wrote each `&`, `<` and `>` as a six-byte escape, and a stored policy above 20 KiB counted as invalid.

**Fix.** An edit adds no escapes. The size limit applies only to a new policy or grant, because 0.5.0 may have stored a larger one.

**Test.** `TestLargePolicyStaysValid`.
