# At the connection limit, the `503` could precede its request

**Found by** a new package test of overloads, in 8 of 30 runs.

**Symptom.** A Go client logged an unsolicited response, and returned a transport error instead of the `503` with its `Retry-After`.

**Cause.** The node wrote the refusal as soon as it had accepted the connection.

**Fix.** It waits up to 2 s for the request's first byte.

**Cost.** A silent client holds one of the 256 refusals 2 s longer.

**Test.** `httpserver.TestRefusalOfAConnectionFollowsItsRequest`.
