# Concurrent `secrets` commands lost a revocation

An independent test of the operator's tools ran six token commands at once. All exited with 0, but up to 9 of 24 revoked tokens stayed valid.

**Cause.** Each command wrote whole files from its own earlier reading. `init --add`, `init --update` and `enable-tls` had the same race.

**Fix.** Each takes a lock on the authority's directory before it reads, and holds it until it has written every process's directory.

**Test.** `TestConcurrentRotationsLoseNoToken`.
