# `bench prepare` ended at the first `504`

**Found by** an independent test of the clients, before the release of [that status](../http/closed-upload-was-resent.md).

**Symptom.** A region was cut off for 7 s, and the command exited without a library in 4 of 5 runs.

**Cause.** It retried a `503` and a closed connection, but not the `504` that replaced the latter.

**Fix.** It retries `504` too. The Go client, and with it `upload`, `import` and `demo`, already retried every `5xx`, as does the probe of `dev up`.

**Cost.** As after a closed connection, a repeated upload can leave a second copy outside the library.

**Test.** `loadgen.TestPreparationRetriesRefusalAndUnknownOutcome`.
