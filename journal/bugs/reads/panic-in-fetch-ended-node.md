# A panic in a fetch ended the node

**Found by** a comparison of the tests of releases 0.4.0 and 0.5.0. No such panic is known, so only package tests show it.

**Symptom.** Release 0.4.0 failed one request. In 0.5.0 the process exited, and a client's retry could have ended the next node too.

**Cause.** Fetches [moved to the event loops](../../peer-side-of-reads.md#a-panic-in-a-fetch), which recover from nothing, because their objects share state.

**Fix.** A fetch shares only its calls, its timer, its ticket and its memory reservation, and its driver owns those. Every input of the machine now passes through `Fetch.runStep`.
After a panic there, or in a job of the fetch, the driver returns them and answers `ErrPanicked`. The machine and its buffers are never reused, because the step may have released some of them.

**Cost.** One deferred call per step, and no allocation. A panic in code that serves many fetches, such as the cache or the sending of a batch, still ends the node.

**Tests.** `flight.TestPanicInFetchFailsOnlyItsRequest` and `TestFlightOfALeaderThatPanicsIsAbandoned`.
`fetch.TestFetchThatPanicsFailsAloneAndLeavesTheWindow` replaces `TestOperationThatPanicsLeavesTheWindow`. It injects a panic before and after each effect of a real fetch, between two fetches that share its batches and its window.
