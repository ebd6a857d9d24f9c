# A recovered panic would have blocked a chunk until a restart

**Found by** a code review. No such panic is known, so only package tests show it.

**Symptom.** After a panic in a fetch, every later read of its chunks waits forever, and the resolver's window stays short of that fetch's bytes.

**Cause.** A fetch runs on its request's goroutine, whose HTTP connection recovers from a panic. Its flight was finished, and its share of the window returned, without `defer`.

**Fix.** `Flight.RunFetch` and `Window.Run` defer both. The other readers see an abandoned flight, and start their own.

**Cost.** None.

**Tests.** `chunkfetch.TestFlightOfALeaderThatPanicsIsAbandoned` and `admission.TestOperationThatPanicsLeavesTheWindow`.

The window no longer runs its operations: a fetch holds a [ticket](../../admission.md), so its test went with `Window.Run`.
