# One hung node delayed one upload by 33 to 45 s

**Found by** an independent test of the S3 protocol.

**Cause.** The Go client avoided an endpoint for 5 s after a timeout, and then spent another 10 s of an extent on it.

**Fix.** After a timeout, the client avoids the endpoint until it answers a health probe in the background. An upload of 110 extents then took 12.4 s with a hung node, and 6.9 s without.

**Test.** `TestHungEndpointIsAvoidedUntilItResponds`.
