# A writer that stopped on a signal dropped the other gateways' writes

**Found by** an independent test of rolling restarts: in 7 of 24 stops, writes at a healthy gateway waited 15 s and got `503`. None was acknowledged.

**Cause.** The writer moves forwarded requests from the database to its memory, because each may be evaluated only once. `Close` canceled it at any point, with those requests in its queue.

**Fix.** `Close` lets the writer end its batch, resign, and forward its queue, and cancels it only after that or after 3 s.

**Cost.** A gateway whose database or cluster hangs takes 3 s longer to stop. A crash still drops the queue.

**Test.** `TestClosingWriterDropsNoForwardedRequest`.
