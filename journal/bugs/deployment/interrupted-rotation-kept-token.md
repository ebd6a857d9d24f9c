# A token stayed valid after an interrupted `secrets revoke-token`

**Found by** an independent test of the operator's commands. After a hangup, the repeated command said that no token had that name, and 8 of 9 process directories still had it.

**Cause.** A step changes the authority first, and then the process directories. Its repetition failed before it reached those, or, like `add-tokens`, rotated twice.

**Fix.** A marker file exists during each step. A command that finds it rewrites every directory, applies no step, and fails with that explanation.

**What failed.** If a directory was still unwritable, the first fix skipped the step, but said that the authority was up to date. A test of the fix found that.

**Cost.** If the interruption preceded the change of the authority, the operator has to run the command a third time.

**Tests.** `TestRepetitionCompletesAnInterruptedRevocation`, `TestStepAfterAFailedOneSaysThatItWasSkipped`.
