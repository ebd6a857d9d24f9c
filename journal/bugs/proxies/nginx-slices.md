# nginx sent bytes at wrong offsets

**Found by** an independent test of the clients and proxies.

**Symptom.** One node was killed during downloads through the shipped nginx file. All 25 interrupted downloads lacked the rest of one
slice and went on with the later ones. `curl -C -` then exited with 0, and left a file of the right size and the wrong content.

**Cause.** When the upstream of a slice subrequest closes early, nginx 1.22 finalizes only that subrequest, and the slice filter starts the next.
The same module truncated concurrent reads with a non-matching `If-Range`, because a request that found a slice locked forwarded that field.

**Fix.** The file has no `slice` directive. Each response has one upstream response, and ends where that does. Of 108 downloads under kills, 37 broke off;
all were prefixes, and all resumed exactly.

| Option | Result |
| --- | --- |
| Buffer each slice in the router | Not run. nginx cannot hold back a response until it is complete, and the loopback hop could still break |
| Cache whole videos, and let every miss fetch one | Not run. A seek would wait for all bytes before it, and a prefetch would count as a view |
| Pass every range to a node | Not run. A viral video whose players send only bounded ranges would stay on one node |
| **Pass ranges to a node, until the 100th request fetches the whole video** | Chosen |

The range that starts that fetch [does not wait for it](nginx-cache-fill.md).

**Cost.** The first 99 bounded ranges of a video all reach a node, where one per slice did. A request for `bytes=0-` fetches the whole video even if its
viewer leaves. A cached range takes one more loopback hop. A seek fetches less, since it is no longer rounded to 1 MiB, and `purge.sh` computes 2 keys instead of 1,026.

**Tests.** `TestProxiesEndAResponseWhereItsNodeDoes` and `TestNginxFetchesOnlyTheRangeUntilAVideoIsPopular`.
`TestNginxCachesVideosButNoErrors` now fills the cache with `bytes=0-`, and also checks the ranges of an uncached video.
