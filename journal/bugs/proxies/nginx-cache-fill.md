# nginx delayed a range, and never renewed a date

**Found by** an independent review of the changes to nginx's cache.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The 100th range of a video took 28 s for 100 kB | That request fills the cache, and nginx cut its range from the whole response | The range server answers it with `X-Accel-Redirect`, so the first server asks a node for the range. The fill continues |
| After `http.cache_max_age`, every response for a popular video was stale by its `Date` | A `304` extends an entry, but keeps its header | No revalidation: an expired video is fetched again. Meanwhile its ranges take the same redirect |

**Cost.** A popular video is fetched once per `http.cache_max_age`. nginx does not lock an expired entry, so during that fetch each request for the whole video fetches it too.

**Tests.** `TestNginxFetchesOnlyTheRangeUntilAVideoIsPopular` and `TestNginxReplacesAnExpiredVideoAndItsDate`.
