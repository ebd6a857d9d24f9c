# A refused `HEAD` had a body, and three other violations of HTTP

**Found by** a comparison with RFC 9110, RFC 9112 and the Fetch standard. Only the last one made a client fail.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `HEAD` that reached no handler got a body | The refusal did not know the method, because parsing may have failed | It looks at the request's first five bytes |
| A long target got `431` | One limit covers the line and the fields | `414` if the limit is reached within the request line. The admin listener does so up to 20 KiB, beyond which `net/http` answers `431` itself |
| An absolute target without `Host` was served | `http.ReadRequest` replaces the field with the target's host | The received bytes are checked |
| A page with `Cross-Origin-Embedder-Policy: require-corp` could not embed a video without the attribute `crossorigin` | Such a load bypasses CORS | Responses that allow every origin have `Cross-Origin-Resource-Policy: cross-origin` |

**Cost.** 44 bytes per response, among the fields that are encoded once a second.

**Tests.** `TestRefusedHeadHasNoBody`, `TestInvalidRequestsAreRefused`, `TestServerRefusesALongTargetWith414`, and `expectStatus` for every response of the gateway's tests.
