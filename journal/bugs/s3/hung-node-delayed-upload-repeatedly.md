# One hung node delayed one upload by 33 to 45 s

**Found by** an independent test of the S3 protocol.

**Cause.** The Go client avoided an endpoint for 5 s after a timeout, and then spent another 10 s of an extent on it.

**Fix.** After a timeout, the client avoids the endpoint until it answers a health probe in the background. An upload of 110 extents then took 12.4 s with a hung node, and 6.9 s without.

**Test.** `TestHungEndpointIsAvoidedUntilItResponds`.

## That fix missed streams

Later runs of the same script took about 17.5 s, and one failed with 26.9 s. The 12.4 s had been one favorable run: the build of that time takes 12.0, 15.1, 16.9 and 18.0 s.

**Causes.** A log of every attempt in two runs of 27 s showed both:

- An extent is a stream, which cannot be sent again, so its timeout became a permanent error before the client had recorded it. One extent went to the hung node 4 s after another had timed out there.
  Only other operations of the gateway marked the node, by chance and for 5 s.
- Nothing avoided the node before the first timeout. So it took all four concurrent uploads of the request, the last of them 8 s after the first.

**Fix.** The failure of a stream counts against its endpoint like any other. An upload whose endpoint has answered nothing for 1 s sends a health probe, and other operations avoid that endpoint until it answers.

**Tests.** `TestEndpointThatFailsAStreamIsAvoided` and `TestUploadsAvoidASilentEndpointBeforeTheFirstTimesOut`. Without the fix, the hung endpoint got 7 and 9 uploads instead of one.
The script now takes at most 12.9 s in twelve runs, against 6.3 to 7.5 s without a hung node.

**Cost.** While an upload runs, its otherwise silent endpoint gets one health request in 2 s, and is avoided for that round trip.
The extent that reaches the hung node still takes 11.3 s: it waits 1 s for `100 Continue`, and the 10 s start when the kernel has stopped taking its bytes.
