# `Stat` failed during the conversion to TLS

An independent test of clients listed each node with both schemes, as the runbook says. 17 of 20 repeated exports failed with `400`.

**Cause.** The client recognized a TLS port by the body of its refusal, and the response to a `HEAD` has none.

**Fix.** A `400` to a plain `HEAD` counts as the wrong scheme. The client sends nothing else in that request that could be malformed.

**Test.** `TestWrongSchemeUsesNoAttempt`.
