# Half of a video's private URLs reached another node

An independent test of the proxies counted the reads per node. A privately shared video was cached twice per region.

**Cause.** A route is 42 bits of the ID. A token copies 40, so the bit that selects the primary came from its HMAC.

**Fix.** The encoder lowers the expiry by a millisecond until the HMAC starts with the ID's two bits. Every node of 0.5.0 reads such a token.
A new token format would have needed a finalized upgrade, of which an S3 gateway knows nothing. Choosing the primary by the group alone would have halved the number of routes over which the load spreads.

**Cost.** Four HMACs per token on average instead of one, and 3 ms of its lifetime. A token reveals two bits of the ID's key.

**Test.** `TestTokenHasTheRouteOfItsID`.
