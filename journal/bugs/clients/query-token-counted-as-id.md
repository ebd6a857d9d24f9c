# The client took a token in a video's URL for a second ID

**Found by** an independent test of the clients: `download` refused 55 of 100 URLs with a CDN's token in the query, and every URL that repeated its ID as a file name. 0.3.0 accepted them.

**Cause.** The [check for several IDs](several-ids-in-one-argument.md) parses at every offset. The client has no key to authenticate an ID, so random base64url text passed at one offset in 256.

**Fix.** Only distinct IDs count, and only those whose size and group a cluster could have issued. Random text passes at one offset in 2^32. **Cost:** none.

**Test.** `TestQueryOfAVideoURLIsNoSecondID`.
