# A listing failed while uploads filled the links

**Found by** an independent test of the clients. At 20 Mbit/s, a node needed 22 to 33 s for a page, and `list` and `export` failed in a healthy cluster.

**Cause.** The client ended each attempt after its stall timeout of 10 s, and the next one started the page again.

**Fix.** As for a manifest, the time doubles with each attempt that stalls. A large page still falls back to small ones instead.

**Cost.** Each further hung admin endpoint delays a listing twice as long as the one before. That listing took 93 s.

**Test.** `TestListWaitsForAPageThatCrossesFullLinks`.
