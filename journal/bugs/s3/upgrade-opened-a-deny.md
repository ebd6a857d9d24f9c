# An upgrade silently admitted requests that a stored Deny had refused

**Found by** an independent test of the fixes to the S3 gateway.

**Cause.** The gateway's own evaluation differed from that of 0.5.0 in two ways. `ForAnyValue:` with a negated operator became false for an absent key.
And an empty parameter or header became a value, so `Null` on `s3:prefix` no longer matched `?prefix=`.

**Fix.** The first combination is true in a `Deny`, as in 0.5.0, and false in an `Allow`. Amazon's documentation, as we recall it, and versitygw disagree about it, so it fails closed.
The second change stays, because an empty prefix otherwise escapes a `Deny`. The gateway logs the bucket and the key of each condition that now admits an empty value, and of each such `Allow`.

**Cost.** The warning also appears for a new policy that means exactly that.

**Tests.** `TestNegatedForAnyValueAdmitsNoAbsentKey` and `TestConditionWithAChangedResultIsLogged`.
