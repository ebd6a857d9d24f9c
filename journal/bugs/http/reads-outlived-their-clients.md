# Reads outlived their clients

**Found by** a code review, and an independent stress test.

**Symptom.** 3,000 clients asked for cold ranges over full links, and each left after 1 s. The node rebuilt them all, and refused every new cold view for another minute.

**Cause.** A read ran under the server's context, and nothing looked at its socket until it wrote.

**Fix.** Each connection has a context. Once a second the server polls the sockets of the reads that have written nothing since the last scan, and cancels those whose client has ended its stream.
A goroutine that reads ahead, as in `net/http`, would cost every request a wake-up.

**Cost.** Four atomic writes per cached read. TCP does not tell a close from a half-close, so a client that half-closes now gets `503` if its response has not begun after 1 to 2 s ([details](half-close-truncated-view.md)).

**Tests.** `gateway.TestWaitingReadEndsWhenItsClientLeaves` and `TestPausedClientThatHasHalfClosedGetsItsWholeVideo`.
