# Partial bodies and ambiguous framing

## Problem
On a cluster of release 0.1.0, raw requests with `Content-Range: bytes 800-802/1000` and with `Upload-Complete: ?0`
got 201. So did one with both `Content-Length` and `Transfer-Encoding`, whose connection stayed open. An HTTP/1.0
request with both stored 13 bytes of chunk framing for a video of 3. All four get 400 now.

## Partial bodies
| Option | Result |
| --- | --- |
| Allow only known headers | Proxies and browsers add headers without end. Rejected |
| Refuse each field of a partial-upload protocol, whatever its value | Refuses a whole file sent with `Upload-Complete: ?1` or `Content-Range: bytes 0-999/1000`, which 0.1.0 stored correctly. Rejected |
| A table of fields, each with the values that say "whole" | Chosen |

The table cannot be complete: a private protocol that declares parts in its own field is still stored part by part.
The field names come from memory of those protocols, and were tested with raw requests, not with their clients.
The old check of `Content-Encoding` read only the first field line, so `identity` followed by `gzip` passed.

## Framing
`http.ReadRequest` deletes `Content-Length` from a chunked request and `Transfer-Encoding` from an HTTP/1.0 one
(`transfer.go`), so no check of the parsed request can find either case.

- The public listener already counted header bytes in a reader below `bufio`. That reader now records them, and
  `CheckFraming` scans the record. Plain reads never take this path.
- The admin listener is `net/http`'s server, which offers no such hook. Moving it to the gateway's server would buffer
  profiles and lose the cancellation of requests. RFC 9112 allows processing such a request if the connection then closes,
  so it closes after every chunked or HTTP/1.0 request. An import is verified against the digest in its ID, so framing bytes
  cannot be stored. The importer sends `Content-Length`, and keeps its connections.

A later review of the promises found that the admin listener still processed such a request, although the manual promises `400`. Its connections now pass their input
through a scanner, above TLS, which skips each body and gives each header to the same check. To refuse every chunked request would have been simpler, but breaks `curl -T -`.
The cost is a second parse of each header. Folded header lines get `400` too, and so may a valid request that is pipelined before an ambiguous one.
The tests are `admin.TestAdminListenerRefusesAmbiguousFraming` and `FuzzFramingScanner`.
