# nginx runs in front of HAProxy

## Problem
nginx 1.22 has one timeout for a response's header and body, and no periodic health check. To leave a hung node without truncating a slow read, its file checked the node before every request.
That check costs a node as much as a small hit. In an overload it timed out, was repeated up to 15 times, and sent the read to another region. With TLS, [a short stall became a lasting one](bugs/proxies/nginx-collapsed-after-a-stall.md).

## Options
Only the last one was built.

| Option | Outcome |
| --- | --- |
| A longer timeout for the handshakes of checks | A check that times out on a pooled connection still closes it, and a hung node then costs each read that timeout |
| A relay for the checks inside nginx, as HAProxy has | It would keep late handshakes. Each read would still cost a check, and a node that answers reads and no check would still look hung: nginx shares no state between requests that could tell the two apart |
| Cached checks | A cache entry lasts at least a second, and the reads that reach a hung node in it wait 10 minutes |
| Only HAProxy | Browsers lose HTTP/2 |
| **nginx for TLS and HTTP/2, and HAProxy for everything else** | Chosen. One set of rules remains, and `coralreel routes` writes one format |

The two meet on a Unix socket, because loopback ports ran out in an earlier file. Only `GET` and `HEAD` use pooled connections: nginx repeats those if a reload of HAProxy closes the connection, which it cannot do with a streamed body.

## Cost
- Every byte passes two proxies. At 500 reads a second of 10 KB, with TLS on both sides, they took 28% of a core together. nginx alone took 18 to 22%.
- At 1,000 small reads a second without TLS, a read took 368 µs of CPU in both, and 247 µs in HAProxy alone. With a node paused, hot p99 was 12 and 8 ms.
- A read that reaches a hung node moves after 500 ms instead of 25 ms. That concerns the reads of the first 20 ms, since routes then avoid the node. A read whose node hung just after its check waited 10 minutes, and now moves too.
- A `503` is no longer repeated in another region. An isolated region's reads go there once its nodes fail their checks, within about 6 s. That was [undone](bugs/proxies/nginx-repeated-no-refusal.md).
- Users of nginx install HAProxy.
