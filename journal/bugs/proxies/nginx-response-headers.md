# nginx marked errors cacheable, and hid the age of a video

**Found by** an independent test of the clients and proxies.

**Symptom.** `416` and `412` were HTML with `max-age=3600, immutable`, and `If-Unmodified-Since` got `412` where a node ignores it.
A browser could keep a deleted video for an hour after nginx had kept it for one.

**Cause.** nginx evaluated ranges and preconditions on its cached copy, and kept that copy's fields on its error page. It sends no `Age`, and replaced `Date`.

**Fix.** Only a `GET` with at most one range, `If-Range` and `If-None-Match` uses the cache. Ranges are read through a second server, whose `416` the first
replaces by a node's. Within one server that is impossible, because the range filter fails after the cached fields are set.
nginx cannot compute `Age`, but RFC 9111 also derives the age from `Date`, which it now keeps.

**Cost.** `HEAD` always reaches a node.

**Tests.** `TestNginxAnswersRangesAndPreconditionsAsANodeDoes` and `TestNginxKeepsTheDateOfACachedVideo`.
