# `delete` ignored further IDs in one argument

**Found by** an independent test of the clients: `coralreel delete "$(cat takedowns.txt)"` deleted 1 of 5 videos, and exited with 0.

**Cause.** The parser discarded everything before the last slash and after the first dot.

**Fix.** Text that contains two IDs is invalid, whatever separates them. **Cost:** none.

**Test.** `FuzzSeveralIDsAreRefused`.
