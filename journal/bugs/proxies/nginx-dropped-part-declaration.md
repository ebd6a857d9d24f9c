# nginx dropped the declaration of a partial upload

**Found by** an independent test of the proxies.

**Symptom.** A part of a file with the fields `chunk_index` and `total_chunks` got `201` through nginx, and `400` from a node.

**Cause.** By default nginx drops header fields whose names have underscores or dots.

**Fix.** `ignore_invalid_headers off`, at no cost. A first fix allowed only underscores.

**Test.** `TestProxiesForwardHeaderFieldsWithAnySeparator`.
