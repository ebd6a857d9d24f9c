# The former process of a moved node destroyed redundancy

**Found by.** Independent tests of membership and of the status, and a review.

**Symptom.** A node hung, was moved with `set-address`, and resumed beside its replacement. It demoted videos on a fragment that only it could reach, and 16 of 300 were lost within the fault budget.
It also ended a drain early, hid its replacement's failure, served its cache, and reported `HEALTHY`. After a restart it served everything again.

**Cause.** Peers knew a caller only by its certificate. Being superseded was a flag in memory that only some requests of clients checked.

**Fix.** The transport handles a request only from the process that it finds at the caller's address. A refused process dials that address itself, at every start too, and then stops its calls, its cache hits and its admin API. [The design](../../fencing.md) has the options.

**Cost.** The first call of a new process waits for one handshake in the other direction. A process that nobody can dial can no longer call. A cache hit has one more atomic load.

**Tests.** `TestMovedCallerIsRefusedWithoutAReplacement`, `TestCallerThatWasReplacedUnderItsAddressIsRefused`, `TestSilentCallerIsVerifiedAgain`, `TestNodeThatWasPausedDuringItsMoveStopsServing`, `TestFormerProcessIsRefusedWhileItsReplacementIsStopped`, `TestNodeThatWasReplacedUnderItsAddressStopsServing`.
