# A replaced controller evicted its replacement

An independent test of the operator's tools started a replaced controller's old machine again. The two evicted each other 31 times in 20 s, and one more failure lost the quorum.

**Cause.** A removed member always asks to rejoin, and an admission removes the member of that name.

**Fix.** The leader first polls the controller's address, and admits the requester only if it is the process that answers there.
Earlier releases do not identify their process, and are admitted only if the answering one runs no member. It costs one round trip per admission.

**Test.** "replaced machine is not admitted" in `TestDamageScenarios`.
