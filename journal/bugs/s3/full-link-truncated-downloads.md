# On a full link, over half of the downloads of multipart objects were truncated

**Found by** an independent stress test.

**Cause.** A node took each later extent, and its manifest, for the start of a view, and refused it. So it did the rest of an extent whose first chunks the gateway had cached.

**Fix.** A read can have the field `Continues-View`. The Go client sends it once it has returned a chunk, and from `ContinueRange`. The gateway logs a truncated download.
With links of 16 Mbit/s, 0 of 79 downloads were truncated, against 48 of 80.

**Cost.** Any client can so escape the refusal of new views, as it already could with a range. Nodes of release 0.5.0 ignore the field.

**Tests.** `TestOverloadRefusesOnlyTheFirstExtent`, `TestFullLinkRefusesNoManifestOfAStartedView` and `TestOverloadedNodeServesOnlyHitsAndViewsInProgress`.
