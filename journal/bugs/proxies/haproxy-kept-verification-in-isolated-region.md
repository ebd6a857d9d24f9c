# HAProxy kept an abandoned verification in an isolated region

**Found by** the fix of [the same fault in other regions](haproxy-keeps-abandoned-verification.md), which left it as a known issue.

**Symptom.** While no reachable node reached another region, a request to `/verification` continued after its client had left.

**Cause.** One backend took all requests then. It must not use `abortonclose`, which would abort a half-closed read or upload.

**Fix.** Those verifications have a backend of their own, which tracks the same checks.

**Cost.** One more list of servers in the file, and no further check.

**Test.** `TestHAProxyEndsVerificationOfAnIsolatedRegionWhenItsClientCloses`.
