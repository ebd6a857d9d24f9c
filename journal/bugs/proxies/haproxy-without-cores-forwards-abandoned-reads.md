# An HAProxy that lacks cores forwards the reads that their clients have abandoned (open)

**Found by** [the measurements of goodput](../../goodput.md#proxies): few reads were in time until over 10 s after an overload.

**Cause.** While HAProxy waits for a core, its clients time out and retry. It then forwards every abandoned attempt before the new ones.
That is the part of the overload that a test can count. Its share of the 10 s was not measured.

**Tried.** With `option abortonclose` in `reads`, the nodes still got 100 of 100 abandoned reads, and a client that half-closes lost its response.
HAProxy 2.6 has no fetch for the time that a request has waited in the kernel, so no rule can refuse the old ones.

**Test.** `TestHAProxyThatLacksCoresForwardsNoAbandonedRead`, an expected failure, stops HAProxy while 100 clients send a read and close.
