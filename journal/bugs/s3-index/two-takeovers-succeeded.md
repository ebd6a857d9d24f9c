# Two copies of the database both acknowledged writes

**Found by** an independent test of the S3 index. Gateways on a SQLite file and on its copy both acknowledged a write in 10 of 10 rounds, and a rebuild lost one. The manual named two simultaneous promotions as a limit.

**Cause.** A copy had the identity of its original, so it did not take over. Two takeovers deleted and confirmed the same markers in the same order, so both passed. An idle SQLite gateway never looked at its markers again.

**Fix.** A copy has its own identity. A takeover deletes a random half of 24 tiebreakers, and confirms the other half. A SQLite gateway renews its lease too. Of two concurrent `init` runs, each lists the cluster after it has started its journal, and withdraws if it is not alone. [The design](../../s3-index-histories.md) has the alternatives.

**Cost.** A takeover uploads 27 videos instead of 3, and ends with an empty batch. Both contenders can fail, which needs a rebuild.

**Tests.** `TestSimultaneousTakeoversDoNotBothSucceed`, `TestIdleSQLiteGatewayDetectsTakeover` and `TestConcurrentInitializationsLeaveOneIndex`.
