# `demote` and `promote` stayed with a stopped node

**Found by** an independent test of the clients. One node's restart failed 2,872 of 3,000 demotions, although the command had three other endpoints.

**Cause.** Both commands chose one node at their start.

**Fix.** A request without an answer makes them choose again, and is repeated up to twice. If no endpoint answers, the remaining videos fail at once.
The importer's failover did not fit: it repeats every `503`, which is the usual answer to a demotion that is unsafe at present.

**Cost.** A node that hangs still holds its requests for their timeout of 2 minutes, but only once.

**Test.** `TestTierChangesContinueOnAnotherNode`.
