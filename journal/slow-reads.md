# Explaining a slow read

**Problem.** A cold read of 9.7 s left no log line, and the only histogram mixed hot and cold reads.

| Question | Options | Choice |
| --- | --- | --- |
| How does a trace reach the data path? | A value in every read would escape to the heap, also for a hit | A context that a miss allocates once. A hit still allocates nothing |
| How do shared caches avoid replaying an ID? | `Vary` stores a copy per request. `private="X-Request-Id"` is exact, but a cache that does not know that form may ignore it | Plain `private`. The price: a CDN that forwards an ID with every request caches nothing, so the shipped nginx removes both fields |
| Which slow read is logged? | The first of each interval would let a read of 0.5 s hide one of 10 s | The slowest, from a timer's goroutine, because a loop must not wait for a log handler |
| What does the access log sample? | A sample of requests lowers each video's heat, which is what the simulator measures | Videos, by their hash |
| Which histogram? | A second `prometheus.Histogram` doubles a hit's atomic operations | Our own counters, with two additions per sample. This is a count, not a timing |

**Wrong guess.** Sixteen buckets for both histograms and four sources gave a node 343 series, against a documented 300. Whole responses have four buckets.
