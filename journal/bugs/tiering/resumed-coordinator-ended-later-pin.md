# A resumed node ran an abandoned `demote`

**Found by** an independent review of tiering. A client sent `demote` to a paused node and closed the connection. When the node resumed, it ended the pins of a later `promote`, for 8 of 8 videos.

**Cause.** The node queued the request as soon as it read it, before it had noticed the closed connection.

**Fix.** A request starts only if its connection is still open after it has [reserved its version](pin-versions.md), which takes a round trip to other regions.
A proxy that keeps the connection open counts as a caller that still waits.

**Cost.** A `demote` that is interrupted within that round trip does nothing.

**Test.** `simulation.TestRequestOfClosedConnectionChangesNoPin`.
